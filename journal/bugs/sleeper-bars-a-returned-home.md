# One paused replica had a region drop a home, with no order

**Found by** a model that was testing [the first-hand bars](restore-applies-a-pending-widening.md) on real processes, just after they were built. No release had it.

**How it showed.** A home barred a region. One replica was paused while that home was removed, and added again with no list. When it resumed, the region that had once been barred deleted its copy and answered `wrong_region`.

**Cause.** The sleeper still recalled the former home's bar at first hand. The new log lacked that order, and so passed for a restored one.

**A wrong guess.** The fixer had thought of this, and judged that every replica sees a removal before the name returns. The operator can go on though the command has exited with 1.

**Fix, in 0.7.0.** A first-hand bar bound only a log whose version was older than the order. A new home's first settings are newer.

**Taken back.** A restored log that had committed a change by itself was newer too, so that fix [let events leak](restore-applies-a-pending-widening.md). The sleeper's bar now holds until the next order, and `lantern status` says so. The home loses nothing.

**Test.** `LoggedSettingsTest.oneThatRecallsAFormerLogBarsThatRegionFromTheNewOneUntilAnOrder`. The test after it shows that a removal which every replica hears leaves no bar.
