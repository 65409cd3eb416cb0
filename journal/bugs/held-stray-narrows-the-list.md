# A stray that is never taken in still narrows a list

Open.

**Found by** a model that was trying to break the spreading of orders, on real processes. It showed in 2 of 2 runs, and its control passed.

**How it showed.** A drill had ordered an empty list. One of Sydney's replicas rebooted on the drill's folder, and was held as a stray. Lisbon dropped that home all the same. 0.6.0 has it too.

**Cause, by reading.** `PeerRecords.standingBy` lets a record that is not credible bar a region, if its lists are those of its own file or of the asker.

**Test.** The one marked `held-stray-narrows-the-list` in `OrderedListsTest`.

**Fix.** None has been tried. [Settings in the log](../settings-in-the-log.md) would replace these rules.
