# `lantern history` said that nothing was published, in a cut-off region

**Found by** a model that was testing the commands on real processes.

**How it showed.** Lisbon had acknowledged three events. Asked through Sydney, which was 17 s behind, the command said that there were none.

**Cause.** It never read `lag_ms`.

**Fix.** It prefers a replica that is within 2 s of the home. With none, it prints what it has and says how far behind that is.

**Test.** `HistoryCommandTest`.

**Cost.** None.
