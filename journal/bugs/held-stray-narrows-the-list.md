# A stray that is never taken in still narrows a list

**Found by** a model that was trying to break the spreading of orders, on real processes. It showed in 2 of 2 runs, and its control passed.

**How it showed.** A drill had ordered an empty list. One of Sydney's replicas rebooted on the drill's folder, and was held as a stray. Lisbon dropped that home all the same. 0.6.0 has it too.

**Cause, by reading.** `PeerRecords.standingBy` lets a record that is not credible bar a region, if its lists are those of its own file or of the asker.

**Fix.** Records pass on no orders. [The home's log](../settings-in-the-log.md) does, and a stray is never level with it.

**Test.** `OrderedListsTest.aReplicaThatNeverHearsItsHomeGivesNoOrderOfADrill`.

**Cost.** See the page above. Until an upgrade from 0.6.0 is finished, that release's count of narrowings still holds, even from a drill that ran 0.6.0.
