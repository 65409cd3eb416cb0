# A count of notices from before a restore passed for proof

**Found by** the simulator, in `revoking` seeds 7300034 and 7300035, once it restored homes among revocations. A token could still publish over 10 s after its home had revoked it.

**Cause.** A process that is behind asks the home how many notices it has sent, and takes "no more than I have" as proof. A restored home counts on from its backup. So a process that still held the lost history's notices seemed to lack none of the new ones.

**Fix.** At first, a count that was lower than the process had was taken as a missing notice. But the two counts may be equal by chance. From feature level 3 the answer names its epoch, and one of another epoch proves nothing.

**Tests.** `RestoredCountTest`.

**Cost.** Such a process gives revocable tokens `not_ready` for that home until it has the new history.
