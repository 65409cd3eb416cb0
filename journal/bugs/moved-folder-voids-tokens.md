# Copying an only replica's folder voids older tokens

This is open. It is what [an earlier fix](good-tokens-become-void.md) left, and was found by the model that made it.

**Cause.** A copied folder starts a new epoch. With no other home to copy from, the epoch's date is all that says which revocations are known.

**Why no fix exists.** Stop the replica and copy its folder. Start the copy on a new machine, and no revocation is lost. Or first let the original run on and store a revocation, lose its machine, and then start the same copy. The new machine has the same bytes in both, and must void the token in the second.

| Rule | Why it was not built |
|---|---|
| Trust a copy that was made after a clean stop | That is the copy in both cases above |
| Trust a copy that reaches as far as the machine's rollback guard | It helps no move to another machine, and a backup may hold the guard too |
| Let the operator say that it is a move | It is a new option, and a wrong answer revives tokens |

A move by adding the new replica as a voter, and removing the old one, keeps the epoch.

**Test.** `RevokingTest.movingAnOnlyReplicasFolderVoidsNoToken` is marked.
