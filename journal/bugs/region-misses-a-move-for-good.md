# A region that was cut off while a home moved was never fed again

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** It refused the last file for lacking the home's old replica, and so never called the new one.

**Cause.** It took that home's voters from its own copy of the log, however stale.

**Fix.** As for [a home that shrank](shrink-strands-a-cut-off-region.md). [What is in force](../../design/settings.md) has the rules.

**Test.** `MissedMembersTest.soIsOneThatMissedAWholeMove`.

**Cost.** A region that is cut off from a home now takes a file that lacks some of that home's voters by mistake, as a restart always did.
