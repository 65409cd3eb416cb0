# The rollback guard misses a volume from before an epoch that its replica crossed by snapshot

**Found by** a model testing the core, on real ext4 images. [An earlier fix](odometer-misses-an-ended-epoch.md) had left it as a suspicion. One replica was down while its home changed its epoch, and returned after that entry had been trimmed. Later its volume and one other went back to snapshots. Only the other was noticed, so the epoch stayed: 5 of 5 cursors were given out twice, and history skipped five events with no reset.

**Cause.** The guard learnt that an epoch had ended only by seeing configurations of both epochs in the log. A lane that is copied whole holds only the new one.

**Fix.** The configuration's lineage states where each former epoch ended, and the guard now goes by that. A folder that held an uncommitted tail beyond that end was missed too, which writing the test showed. So the reading also moves past wherever the folder itself stood when it left the epoch.

**Wrong guess.** The first test gave the late replica committed entries that the new epoch lacks. Such a folder is a stray, and never joins at all.

**Test.** `EndedEpochTest`. Each of its three cases failed before.

**Cost.** None measured.

**What is left.** A folder with an uncommitted tail that is emptied, or whose process dies before it has synced in the new epoch, keeps the reading of its old end.
