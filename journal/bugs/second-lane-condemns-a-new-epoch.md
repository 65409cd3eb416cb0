# One rollback could end a lane's epoch twice

**Found by** a model that was reading `CondemnedEpochs`. The simulator then showed it.

**How it showed.** A witness ended the first lane's epoch, and the power failed before the second lane had followed. The second lane's recovery heard the witness too, and condemned the first lane's new epoch. Its viewers were reset twice.

**Cause.** A lane's list of condemned epochs counted only while that lane had a leader.

**Fix.** A lane that finds its epoch on any committed list repeats that list.

**Test.** `CondemnedEpochsTest`.

**Cost.** None.

## A lane that was empty on the replica that made the list

**Found by** a seed of `faults`. A replica recovered one lane while it held nothing of the other, so its list lacked that lane's epoch. The other lane's recovery heard the witness too, and condemned the first one's new epoch.

**Fix.** For a lane that is empty and has no leader, the list names the epochs in which the neighbours hold it. Taking the gap to mean any epoch was rejected: a list stays for good, and would then hide a later rollback.

**Left.** A replica that is empty beside a leader, or an epoch behind, can still make a list that lacks the lane's epoch.

**Test.** `CondemnedEpochsTest#thoughTheReplicaThatEndsOneHoldsNothingOfTheOther`.
