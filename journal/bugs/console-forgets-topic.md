# The demo board forgot its topic

**Found by** a model trying the console as a new user.

**How it showed.** After a reload it showed another board.

**Cause.** The topic was kept only in memory.

**Fix.** It is kept in the tab's session storage.

**Cost.** None.

**Test.** In `console-slips.test.ts`.
