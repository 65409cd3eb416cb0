# A seal missed snapshots that followed a restore or a rebuild

**Found by** a model that was testing seals on real processes.

**How it showed.** A home was restored from marked snapshots, or rebuilt, and then went back to the same snapshots unmarked. A publisher had carried its seal throughout, and 24 of 24 lost cursors were still accepted.

**Cause.** Once the first attempt had ended the epoch, the publisher's seal was replaced. The new one said only that the old epoch had ended at the snapshot, or was signed with a key that the snapshots lack.

**Fix.** A seal carries the seals of other epochs that it replaces, whole. Each is judged by its own signature when its epoch returns, so no forged seal gains anything.

**Options.** The home could keep the old entries and put them into every seal, which would make newcomers witnesses too. But a rebuilt home cannot tell old seals from forged ones, so any client could crowd the true ones out.

**Test.** `FaintEvidenceTest.aSealShowsSnapshotsThatAreRestoredASecondTime`, `orThatFollowARebuild` and `soDoesThatOfAPageWhichStayedThroughTheRebuild`. The `rollbacks` seeds now use snapshots twice.

**Cost.** After a change of epoch, the seals of clients that were there before are about twice as long, within the same limit. A connection now keeps a reference to its last seal. 0.6.0 reads such a seal, and drops what it carries.
