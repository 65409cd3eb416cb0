# Subscribers were taken back to an earlier epoch

**Found by** seeds 822 and 1861 of `faults`, at 2860b2cd. The code at fault is older.

**How it showed.** A subscriber was reset into an epoch before its own, and a watcher was sent that epoch's value.

**Cause.** A copy of a lane starts over when its home has a new history. In seed 1861 it then filled up from a neighbour that had just been restored from an older backup. In seed 822 it seems to have held only the start of a restored home's log, which is in the old epoch. A cursor that arrives in a later epoch waits until the replica is known to be current. One that was already subscribed did not.

**Fix.** It now waits in the same way. A rule that kept an emptied copy from older neighbours passed seed 1861, but not 822, so it was left out.

**What remains.** A new subscriber with no cursor can still start in the dead epoch, and is then reset.

**Tests.** `WatchTest.norDoesOneThatGoesBackAnEpochUntilItIsKnownToBeCurrent` and `norDoesItResetASubscriberUntilThen`.
