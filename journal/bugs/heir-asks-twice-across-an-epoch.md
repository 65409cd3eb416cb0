# An heir asked for an entry twice when its home began a new epoch

**Found by** CI's seeds: 7 of the 100 `rollbacks` worlds had a piece that entered a region twice. It came with [heirs](../an-heir-for-each-puller.md), whose fresh seeds had not shown it.

**Cause.** The new epoch's first entry went to the old puller, and reached the heir as a copy. The heir took any copy in another epoch for another history. So it dropped its subscription, and asked again for what was already on its way.

**Wrong guess.** That the heir had subscribed in another epoch than its parent's. At that moment all three agreed.

**Fix.** While an inheritance is open, a copy that goes on from the heir's mark is the same history, whatever its epoch. Each entry is still checked against the one before it as it is stored.

**Test.** Those seeds, of which all 100 now pass. It has no scenario of its own yet.
