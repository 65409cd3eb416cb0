# An abandoned socket's late packets bring back a tab that has left

**Found by** a model testing presence under faults, with the JavaScript client in Node and Chromium. A tab's path lost packets for 7 s, so it dialled again. TCP later delivered the old socket's last bytes. A tab that had left was listed again for 30 s, and a tab that stayed had its state put back for 30 s.

**Cause.** The port took any input for proof that a connection was in use now, even its Close frame, and made it the tab's latest.

**Fix.** A member's ping carries a number. Only the pong to a ping that was sent after the doubt arose makes the connection the latest.

**Test.** `TabVersionsTest.latePacketsOfAnAbandonedConnectionBringNoTabBack` and `norDoTheyTakeItsStateBack`, and a mutant.

**Cost.** Of two live connections with one `id`, the earlier takes over a round trip after its `join`, and not at once.
