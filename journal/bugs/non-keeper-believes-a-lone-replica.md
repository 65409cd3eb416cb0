# A replica that kept no lane of a home took a stray machine for that home

**Found by** two models on real processes. One was testing large regions, and the other looked for the same mistake under residency lists, as `unlisted-region-believes-a-lone-replica`.

**How it showed.** One machine of a home of three ran as a region of one, out of its neighbours' reach. Replicas of another region sent it their publishes, and acknowledged them. With one lane and two columns, up to 45 of 240 acknowledged events were lost. From a region that was off the home's list, a revocation was lost.

**Cause.** A home replica's mandate was judged against the local copy of each lane, and passed where there was none. That is sound only if some other lane of the home is kept.

**Fix.** A replica that keeps none goes by `ReportedVoters`. It takes every listed replica for a voter, until a replica that it believes, and whose home commits, reports fewer. A stray is never believed, so it cannot lower the count.

The first version remembered the number in the mandate, which includes replicas that hold the log without a vote. A model that tested the fix moved a home, and then switched the old site off. A replica whose tunnels had all led there refused the three new voters as half of six. A mandate now also gives the number that vote.

`lantern form` made the same mistake. Most replicas of a region could say that they held nothing of a home, while all who keep it were silent. It now waits for most of each column.

**Options.** The config file alone would refuse a growing home until its newcomers had started, so a planned change would fail publishes. Comparing only the listed replicas, as an empty copy does, lets in a stray that has since been given the right file.

**Test.** `NonKeeperTest`, for both reasons to keep no lane, and `FormingCheckTest`.

**Cost.** Suppose that half or more of a home's listed replicas neither vote nor run, as early in a move. Such a replica refused that home's publishes after each restart, since the count was only in memory. It is now kept in the file `homes`, and is believed as a keeper's log is. Earlier releases skip the new number.

**Still open,** as `non-keeper-refuses-a-healthy-home`. A replica refuses such a home if it was cut off while those voters were removed, or starts on an empty folder. It sees just what it would if a stray ran alone and the real voters were cut off, so no fix exists that loses nothing.

**A lead that was no bug.** A replica that lags could report a count from before its home grew. But reports are taken only from one that has just seen its home commit, and its next report replaces that one. A cut a moment earlier would leave the same count.
