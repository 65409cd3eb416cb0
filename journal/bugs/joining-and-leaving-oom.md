# One user who joined and left rooms ran a leader out of heap

**Found by** a model testing tokens and presence. Six sockets joined and left ever new rooms, within their token's limits. After 20 s the leader held 320,919 rooms for 48 members.

**Cause.** Members paid for their rooms, so an empty room counted against nobody. Yet the sender kept it until the leader had been told, and the leader until it had written an empty roster.

**Fix.** A sender forgets an empty room at once if no note has named it, which also spares that roster. So it holds only rooms that had a member when a note went out. The leader counts an empty room against its project.

The leader takes an empty part that it has no room for, and ignores it. Refusing it would have been plainer, but a sender of 0.6.0 would then try to expel a member from an empty room.

**Tests.** `LaneRoomsTest` and `LaneNotesTest`.

**Cost.** A project's share comes back when the last roster is written, usually 250 ms after the leave.
