# A region dropped its copies of a home's short log at each restart

**Found by** a model that tested [the fix for flawed copies](flawed-copies-dropped-together.md) on real processes.

**How it showed.** A home had given up the start of its log, and another region had copied the rest. That region's replicas restarted while the home was cut off. Each dropped its copy, and answered `not_ready` until the cut healed.

**Cause.** A log that starts after unexpired events was taken for one that had lost files here.

**Fix.** A replica notes where each snapshot of another home's lane began, as the name of an empty file. A log that still starts there is served as it was before the restart.

**Options.** Asking the neighbours, as a voter does, would let a region of one that really had lost files reset cursors which the home can serve.

**Test.** `SharedFlawTest.anotherRegionServesAShortLogThroughARestartInACut`, and the one after it.

**Cost.** Two fsyncs for each snapshot. Earlier releases ignore the file.
