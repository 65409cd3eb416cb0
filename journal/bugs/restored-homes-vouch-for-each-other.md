# Homes that had all gone back vouched for each other

This is open.

**Found by** a model that was testing [the copying of revocations](new-home-lacks-revocations.md). Every home went back to unmarked snapshots, and they got new epochs one after the other. A revoked token then worked, though 0.6.0 voids it by its date.

**Cause.** A home takes over the coverage of a donor whose rollback nobody has noticed yet, and later hands it back.

**Why it is open.** To the homes, this looks like being restored in turn with no loss, where good tokens must live on. Taking over no coverage would bring back [that bug](good-tokens-become-void.md), which needs no fault at all.

No rule can tell the two apart if the new epochs come from marks. Snapshots of every disk, taken at one moment and put back unmarked, leave the same bytes as a power cut at that moment. The same steps follow in both. The token must be void after the first, and must work after the second.

**Considered.** If a seal shows the rollback, the last home to learn of it could distrust every coverage that was copied since its process started. But the homes that had copied from it would still vouch for the token, and a whole mark only rises. Each mark would need to name the epochs that it rests on. That was not built.

**Tests.** `CopiedRevocationsTest` has a marked one, and its twin after a power cut. The marked one sets `historyIsLost`, since each home goes back within its epoch and with no witness. That turns off only the judging of events.
