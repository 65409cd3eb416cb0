# Homes that are rebuilt in turn inherit a rollback that nobody noticed

This is open. It is what [an earlier fix](restored-homes-vouch-for-each-other.md) left, and was found by the model that made it.

**How it shows.** Every home goes back to unmarked snapshots from before a revocation, so the token works again. Before any rollback is noticed, each home is rebuilt on empty disks, in turn. The token goes on working, though 0.6.0 voids it after the last rebuild. By reading, the same holds if every machine was reverted with its memory and the rollbacks are noticed in turn, since no home then makes a recovery.

**Why it is open.** A rebuilt home does not know that it had an earlier epoch, so it looks like a new region. Voiding the token would also void good tokens whenever a cluster that had once lost power moved to other regions. That takes no mistake of the operator's, and this bug does.

**Tests.** `CopiedRevocationsTest.homesThatAreRebuiltBeforeAnyRollbackIsNoticedVoidOlderTokens` is marked. `anOutageVoidsNothingInHomesThatAreThenReplaced` is its twin.
