# A restart in the middle of a refill kept a replica from serving anything

**Found by** a model testing cursors.

**How it showed.** A region was copying another home afresh when its link dropped. After a restart it refused reads of its own home's topics too, for as long as the other was out of reach.

**Cause.** A replica that starts waited for every lane to be whole. An empty lane was excused, and an unfinished one was not.

**Fix.** An unfinished copy of another home's lane counts as caught up, unless a neighbour with a whole copy has more. Its own topics are still refused with `not_ready`, as in a process that was already serving. It still does not count as a whole keeper, or as received.

**Cost.** None.

**Test.** `RefillFromAfarTest#aRestartInARefillThatCannotEndStillServesItsOwnHome`.
