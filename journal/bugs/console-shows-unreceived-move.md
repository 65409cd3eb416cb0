# A region that was cut off showed a move that it never got

**Found by** a model trying the console as a new user.

**How it showed.** After a reload, Sydney's board had a move made in Lisbon during the cut.

**Cause.** Both sides load their snapshot from the home.

**Fix.** A side hides its cards, and says why, until its own region has the events that the snapshot holds. Waiting for `live` was tried first, but a region is still `live` in the first second of a cut.

**Cost.** That side shows no cards until the cut heals.

**Test.** In `console-slips.test.ts`.
