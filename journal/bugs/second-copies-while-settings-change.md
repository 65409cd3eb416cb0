# A lane can enter a region twice while settings change (partly open)

**Found by** a sweep of 250 new seeds of `settings`, from 960000, of which 240 passed.

**How it showed.** Four seeds had a second copy, or two pullers of one lane. No subscriber got an event twice.

**Causes.**

| Seed | What happened | Now |
|---|---|---|
| 960100 | [Two neighbours got a lane together](new-lane-has-two-pullers.md) | Fixed |
| 960016 | A removed region sent 77 bytes to a replica that had removed it | [The judge](../judging-settings.md) ignores that |
| 960170 | A piece reached a replica 7 ms after it had dropped that home. The region was admitted again, and copied the lane again | No fault of the server's. The judge still objects |
| 8420014 and 8420025 of `configs` | [A lane was handed to a replica that one neighbour did not list](newcomer-relieves-a-puller-unseen.md) | Fixed, for that replica's first 15 s |

**Why it is open.** A newcomer cannot tell a neighbour that refuses it from one that is dead. If it waited for ever, a region with a dead replica would never give its newcomers a lane.

**Test.** `NewcomerPullTest.howeverLongThatLasts`, marked.
