# Members were sent rosters that lacked themselves

**Found by** a model checking a record of requests against the promises. When a long cut healed, members were sent `count: 0`.

**Cause.** A port held such a roster back only until the first that listed its member.

**Fix.** It holds back every one, and the member keeps its last roster until it is listed again. Adding the member to the roster would have shown it a room without its neighbours.

**Tests.** `RosterPromisesTest.everyRosterIncludesItsMemberWhenALongCutHeals`, and a rule of `RosterJudge`.

**Cost.** A port parses each roster, once for the members who are sent it in a row. A search for the name would be fooled by a state that holds it.
