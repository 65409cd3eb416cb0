# One paused replica had a region drop a home, with no order

**Found by** a model that was testing [the first-hand bars](restore-applies-a-pending-widening.md) on real processes, just after they were built. No release had it.

**How it showed.** A home barred a region. One replica was paused while that home was removed, and added again with no list. When it resumed, the region that had once been barred deleted its copy and answered `wrong_region`.

**Cause.** The sleeper still recalled the former home's bar at first hand. The new log lacked that order, and so passed for a restored one.

**A wrong guess.** The fixer had thought of this, and judged that every replica sees a removal before the name returns. The operator can go on though the command has exited with 1.

**Fix.** A first-hand bar binds only a log whose version is older than the order. A new home's first settings are newer.

**Test.** `LoggedSettingsTest.oneThatRecallsAFormerLogBarsNobodyFromTheNewOne`, and a mutant. It has the sleeper meet a new log, and plays no removal.

**Cost.** A restored log that has since committed a change by itself is no longer bound by the bar against the files. Versions are wall-clock times, so a new home whose clock is behind the former order is still taken for a restored one, until an order.
