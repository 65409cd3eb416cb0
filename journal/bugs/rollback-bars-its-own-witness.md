# A home that had gone back made its only witness delete the evidence

**Found by** a model that was testing [the settings in the log](../settings-in-the-log.md) on real processes, before their release. A home went back to an unmarked snapshot from before Sydney joined its list. Sydney deleted its copy, so the epoch never changed. The first settings after an upgrade could bar a region in the same way, if 0.6.0 had widened the list everywhere but in the home.

**Cause.** Any current log was enough to bar a region.

**Fix.** A log that has had no order, or whose version is lower than one that the replica has seen, bars a region only if the replica's own file does too.

**Test.** `LoggedSettingsTest.aHomeThatGoesBackToBeforeAWideningHasNoCopyDeleted`. `BarredWitnessTest` shows that the copy then ends the epoch, if the recovery reaches that region. No test has a region that is cut off meanwhile.

**What remains.** The home does not feed or hear that region until the widening is ordered again.

**Cost.** A region whose stale file lacks a list that was never ordered says `cut_off`, and not `wrong_region`.
