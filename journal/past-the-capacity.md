# Past the capacity: one door, and a budget for refusing

[The design notes](../design/overload.md) describe what was built.
