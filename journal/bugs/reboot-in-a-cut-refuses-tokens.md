# A region that reboots in a cut refuses other homes' topics to revocable tokens

This is open. It is what [an earlier fix](restart-in-a-cut-refuses-tokens.md) left, and was found by the model that made it.

**Cause.** A copy's age is kept by the monotonic clock, which a reboot starts anew. A copy of unknown age is served to no token that can be revoked.

**Options.** None was built, since each lets a revoked token in.

| Rule | Why not |
|---|---|
| Carry the age by the wall clock | A machine with no clock battery starts at the time when it stopped, and in a cut it may reach no time server. The lag would be too low, which is a wrong answer |
| The same, plus a day | The lag would nearly always be true. But see below |
| Serve with a lag of `null` | The promise counts from the lag, so it would then bound nothing |

**Why no rule is safe.** A region whose machines all go back to unmarked snapshots has the same bytes as one that lost power when they were taken. In a cut nothing else can tell it. Whatever serves the second also serves a token that the first had already refused, and a revocation must never be forgotten.

**Tests.** `RevokingTest.soDoesOneThatReboots` is marked. `oneThatGoesBackToSnapshotsInACutServesNoTokenThatItHadRefused` is its twin.
