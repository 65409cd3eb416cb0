# A snapshot that waited for the disk was installed without its heads

**Found by** the simulator, in the scenario in which another program fills a home's disks twice. With seven more minutes of running, 4 of 63 seeds broke the rule "a lane is dropped only if its history or its files were lost". One of the four was traced.

**How it showed.** A replica installed a snapshot, and a millisecond later logged "starts over: its topics' numbers are lost". It then had to copy the lane and join again.

**Cause.** A snapshot arrives as heads and then a first entry. Before a voter installs it, the voter syncs a hard state that says so. On a full disk that sync can take minutes. Meanwhile the index gave the heads up, since it takes a copy that is idle for a minute for an abandoned one. The lane did not ask. It dropped its log, started it at the snapshot's entry, and found that it had no heads.

**Could it lose an acknowledged event?** Not by our reading. A voter gives up its log only if it lacks the snapshot's first entry. A majority committed that entry without it, and so holds all that the voter acknowledged. A crash in the middle of an install has the same effect, and the hard state `SUPERSEDED` exists for it. A home of one has no neighbour to send it a snapshot. The same wait during a restore from another region [showed another bug](full-disk-gives-up-a-backups-end.md).

**Options.**

| Option | Verdict |
|---|---|
| Keep the heads for as long as the receiver waits | It needs a sign of life from every kind of wait, and a missed one brings the bug back |
| Ask for the heads before the log is dropped, and request the snapshot again if they are gone | Chosen. A piece that comes too late is already treated so |

The question and the giving up share a lock, so the heads cannot go between the question and the install.

**A wrong guess.** The log's start seemed to be taken for lost, after a trim on an expiry that no entry had yet. Only a restart checks that, and the scenario has none.

**Tests.** `LateInstallTest` fails a lagging voter's fsyncs for 90 s while its snapshot arrives. It fails without the fix, and a mutant keeps it so. All four seeds pass with the fix.
