# An unconfirmed replacement that was given up served on

Its name was `unconfirmed-home-serves-on`.

**Found by** reading, when [the fence was rebuilt](../a-stated-life.md). Release 0.8.0 stopped such a home if the listed one was a replacement too.

**How it showed.** In the simulator, a site that was ordered with `--unconfirmed` acknowledged its own clients' publishes beside a region that worked with the real home.

**Cause.** It hears just what the real replacement hears from a region that has yet to get the file. The design let both go on.

**Fix.** Both now [stop](../../design/fence.md#disowning), if that region hears the home that it lists at work, or lists a replacement. The folder records it. The real one loses nothing, and goes on when a region gets its file.

| Option | Verdict |
|---|---|
| Stop whenever a region answers and does not confirm | A first replacement would stop beside a stale file while the old home is dead. Release 0.8.0 went on |
| Refuse the order while a region hears the home | It does nothing for a site that formed out of reach, and a drill could no longer form |
| Stop at once | `lantern form` would pass or fail by a race. So a home that has just begun gets the 3 s that a recovery waits, as under 0.8.0 |

**Cost.** The real replacement is down while the old machines work and no region in reach has its file. While the first home is silent, a site that was given up still serves: nothing that it can hear says that it is not the replacement.

**Changed checks.** `ReplacedHomeTest.oneThatWasFormedOutOfReachLosesNothingToAStaleFile` had the real replacement store an event beside such a region. It now requires that it stops, and still that it loses nothing. `FenceJudge` lets a machine stop if it was ordered with `--unconfirmed`, until it is first confirmed.

**Tests.** `NewLifeTest.norDoesOneThatBeganUnconfirmed`, and the three after it.
