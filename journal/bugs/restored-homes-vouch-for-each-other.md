# Homes that had all gone back vouched for each other

This is open.

**Found by** a model that was testing [the copying of revocations](new-home-lacks-revocations.md). Every home went back to unmarked snapshots, and they got new epochs one after the other. A revoked token then worked, though 0.6.0 voids it by its date.

**Cause.** A home takes over the coverage of a donor whose rollback nobody has noticed yet, and later hands it back.

**Why it is open.** To the homes, this looks like being restored in turn with no loss, where good tokens must live on. Taking over no coverage would bring back [that bug](good-tokens-become-void.md), which needs no fault at all.

**Test.** A marked one in `CopiedRevocationsTest`.
