# A drill's own volume gave the real cluster the drill's orders

**Found by** a model that was trying to break the spreading of orders, on real processes. No release had it.

**How it showed.** A drill had ordered `retention: 5s`, which was only pending in the real cluster. One real replica then started on the drill's folder itself, and not on a copy. Within seconds every region had 5 s in force, and events were gone.

**Cause.** Only a copy's record of orders was distrusted. This folder was suspect for another reason: its machine had since run the real one. So it gave its history up, heard its home, and was then believed, with the drill's record.

**Fix.** The record of any suspect folder is distrusted. Only such a folder gives its history up.

**Test.** `PendingRetentionTest.norDoesOneWhoseVolumeTakesTheRealOnesPlace`, with a mutant.

**Cost.** Such a replica learns the orders from the others again, and keeps the longest times that it hears of meanwhile.
