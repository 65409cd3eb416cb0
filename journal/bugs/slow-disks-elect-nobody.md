# With slow disks, one crash left lanes with no leader

**Found by** a model testing the core.

**How it showed.** Every fsync in a home of three took 600 ms, and the home stored everything. After one process was killed and started again, 30 to 75% of publishes got 503 for as long as the disks stayed slow.

**Cause.** Several fixed limits timed work that waits for disks, and each restarted it.

| Limit | What it broke |
|---|---|
| 1.5 s for a round of votes | A round takes up to four fsyncs |
| 450 ms before a voter helps a rival | It unseated a candidate that was still syncing |
| 400 ms for a handover | The leader wrote again, so its heir's log was too old |
| 1.5 s for all that the disk owed | With terms rising on eight lanes, a working disk counted as hung |
| 1.9 s since the newest committed entry was *written* | That age is two commits long, so a working home counted as lost |

**Fix.** `Tempo` notes how long the lane's last commit took. The limits of elections and handovers grow by twice that, and an election's also double with each term that commits nothing, up to eight times. Only a peer that is heard gets the extra time, so a dead or frozen one is given up as before. A disk is hung when no fsync *ends* for 1.5 s. A slow commit shows the home to be working when it ends, as far as a majority was still heard then.

**Found on the way.** An heir that was syncing its new term refused its leader's heartbeats, so the leader entered that term and had no vote left to give. Two equally slow disks also took turns at being sick, since each compared its own peak with the other's trough. Replicas now tell their last slow fsync if that is more than their average.

**Not chosen.** Asking for votes while the candidate's own term is still being synced would halve an election. It changes what a crash can leave behind, and this did not need it.

**Cost.** While commits take over 200 ms, lanes do not go back to their preferred leaders. A candidate that is heard but whose disk hangs can hold a repeated election up for 3.6 s, or up to 6.5 s where commits were slow, in place of 450 ms. When slow disks go on to hang, 503s come at once only 1.9 s after the last commit has ended: at 2.0 s in a run with fsyncs of 500 ms, where the last release took 1.0 s.

**Left.** With fsyncs of 800 ms or more, commits can be over 1.9 s apart, and [publishes got 503](slow-syncs-get-503.md) until the next one.

One replica dead beside another with fsyncs of 900 ms, which had given 95% of publishes a 503, now stores all of them.

A few 429s were also seen when the MTU fell, and when hosts stalled. Neither showed in the simulator, with 2 MB/s of publishes and an MTU that took 2.5 s to be found, or with every host stalling for up to 700 ms at a time. Only the audit's part `links` has shown the first.

**Test.** `ModestHomeTest`, the three tests of slow disks.
