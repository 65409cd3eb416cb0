# After a restore, a reboot changed the epoch again

**Found by** a model testing the core. A home was restored from a backup while another region was down, and rightly changed its epoch. That region returned while the home rebooted, and 24 of 24 young cursors were reset with nothing lost.

**Cause.** [The fix for a rebuilt home](reboot-after-rebuild-resets-again.md) spared only an epoch that the home had never known. A restored home knows the dead one, so the witness counted for its longer log.

**Fix.** Positions are compared only within the home's own epoch, as a leader already did. A witness in another counts only if that epoch is unknown and may be later.

**Test.** `OtherHistoryTest.norDoesOneThatHoldsMoreOfTheEpochThatARestoreEnded`.

**Cost.** None.
