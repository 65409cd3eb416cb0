# An oversold host held its viewers back, and did not stop

**Found by** a model that traced deliveries on 40 real hosts.

**How it showed.** Holding back was 48% of the calm tail. One replica did it for 68 s, under a limit of 1,400,000 MB/s. On one machine, a host that dropped everything for 15% of the time left its viewers 9.6 s behind.

**Cause.** A stall's resends passed for a full network. By reading, a thread then compared its stale clock with a time from another's, so somebody always seemed to wait.

**Fix.** Needless resends are no losses, and a stall excuses real ones. The limit counts bytes owed, which no older clock can raise. The same viewers were at worst 0.45 s late.

**Tests.** In `FullNetworkTest`: `aTunnelsStrayLossesHoldNobodyBackHoweverLongTheyLast`, `norDoesOneThatDropsEverythingForAThirdOfTheTimeEvenInASurge`, `aLimitEndsWithinSecondsOfItsCause` and `aThreadWhoseClockIsBehindAnothersWaitsForNoLimitThatIsPaid`.

**Cost and wrong guesses.** See [the design](../holding-viewers-back.md).
