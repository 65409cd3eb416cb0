# A seal misses a rollback if the home has lost its history once before

This bug is open.

**Found by** a model that was testing restores on real processes.

**How it shows.** A home is restored from marked snapshots, or rebuilt, and a publisher exchanges its seal for one of the new epoch. The home then goes back to unmarked snapshots of the old epoch, and gives its numbers out again. The seal does not end that epoch.

**Cause,** by the finder's reading. After a restore, the seal says that the old epoch ended at the snapshot, which is also what a drill's seal says. After a rebuild, the seal is signed with a key that the snapshots lack, so it looks forged.

**Not built.** A seal could keep the lost entry, and the signature, of the seal that it replaced.

**Test.** Two marked tests in `FaintEvidenceTest`, beside a control that passes.
