# One rollback could end a lane's epoch twice

**Found by** a model that was reading `CondemnedEpochs`. The simulator then showed it.

**How it showed.** A witness ended the first lane's epoch, and the power failed before the second lane had followed. The second lane's recovery heard the witness too, and condemned the first lane's new epoch. Its viewers were reset twice.

**Cause.** A lane's list of condemned epochs counted only while that lane had a leader.

**Fix.** A lane that finds its epoch on any committed list repeats that list.

**Test.** `CondemnedEpochsTest`.

**Cost.** None.
