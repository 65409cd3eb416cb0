# Five regions of 40, on real machines

## The run after turns once a beat, and larger batches

**The questions.** One region cannot answer these, since its other homes are small and its links never fail one at a time.

1. Does a returning region still slow the pairs that were never cut?
2. Did this release keep the times of 0.5.0 for a flapping link, and for a burst on a capped one?
3. Two lanes [saved a fifth of each replica](one-region-runs.md#the-run-after-columns-of-whole-homes), but refused more. With larger batches, should new homes have two?

It needs the layout `five-regions`: 300 hosts and 1,200 cores.
