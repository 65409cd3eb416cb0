# A count of notices from before a restore passed for proof

This is partly open.

**Found by** the simulator, in `revoking` seeds 7300034 and 7300035, once it restored homes among revocations. A token could still publish over 10 s after its home had revoked it.

**Cause.** A process that is behind asks the home how many notices it has sent, and takes "no more than I have" as proof. A restored home counts on from its backup. So a process that still held the lost history's notices seemed to lack none of the new ones.

**Fix.** A count that is lower than the process had when it asked is taken as a missing notice.

**What is left.** The two counts may be equal by chance, and the answer names no epoch. The token then works on that process until the new history reaches it. Ending that needs the epoch in the answer, which is a new format. A `revoking` seed can still meet this.

**Tests.** `RestoredCountTest`, whose second test is marked.

**Cost.** Such a process gives revocable tokens `not_ready` for that home until it has the new history.
