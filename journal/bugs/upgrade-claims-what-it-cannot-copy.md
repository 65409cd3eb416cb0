# A new home claimed revocations of 0.6.0 that it could not copy

**Found by** a model that was testing [the copying of revocations](new-home-lacks-revocations.md). One of two homes had stored a revocation under 0.6.0, and the token worked in a `write_only` home that was added later. The copying caused this.

**Cause.** A home took the earliest coverage of all the registers. One that had no old notice outweighed the one that had.

**Fix.** Registers with notices that cannot be copied decide the coverage alone.

**Test.** `UpgradedRevocationsTest`.

**Cost.** None.
