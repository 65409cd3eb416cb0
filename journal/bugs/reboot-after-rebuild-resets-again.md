# A dead epoch elsewhere ended the live one after a reboot

**Found by** a model attacking [the fix for a dead epoch's return](dead-epoch-comes-back.md), which caused it. A home was rebuilt on empty disks while another region was down with the old epoch. The home later rebooted, and when that region returned, 24 of 24 young cursors were reset with nothing lost.

**Cause.** The home could not tell an epoch from before its rebuilding from one that replaced it while it lay in a snapshot.

**Fix.** [Epochs are dated](../dated-epochs.md). An unknown epoch with an earlier date is no witness, in a recovery or later. Equal seconds, two undated epochs, and a date of the home's own that is yet to come all still end the epoch.

**Cost.** One case is missed again: a home is rebuilt under a clock that is behind its old epoch's date, and then goes back to unmarked block snapshots of that epoch.

**Test.** `OtherHistoryTest.aRegionWithAWhollyLostHistoryDoesNotEndTheEpochThatReplacedIt` and `norDoesItAsAWitnessOfALaterRecovery`.

**Later.** An undated epoch still ended a dated one, since 0.4.0 might have drawn it afterwards. That release is now [refused](../feature-level.md), so an undated epoch counts as earlier. `ElectionTest#aHomeThatWasRebuiltHasReplacedAnUndatedEpoch` fails on 0.5.0. The price is one more missed case: a home that began an epoch under 0.5.0, lost it under 0.4.0, and now goes back to unmarked block snapshots of it.
