# A slow link was blamed on a replica

**Found by** running `ThinHostTest` on more seeds.

**How it showed.** On a link with room for half its feed, a puller sometimes left its parent for another replica of the same region. That could not help.

**Cause.** A puller blames its parent if that flow queues while the flow from the parent's neighbour does not. Each flow takes a queue that has stood for 5 to 10 s for distance, at a moment of its own. In the failing seed the neighbour's flow did so first, and seemed clear in 34 of 61 looks.

**Wrong guess.** The receiver's rule for giving up its lanes was suspected. Replacing that changed nothing here.

**Fix.** The parent is blamed only if its whole round trip is also 20 ms longer than the neighbour's.

**Test.** `ThinHostTest#whateverTheSeed`.

**What is left.** On a link with no queue, lanes still moved in one seed of 16, for 11 s of 20. A model found that while [putting an eased check back](../checks-that-were-eased.md). The cause was not traced, and no fix was tried. `ThinHostTest#alsoOnTheFirstSeedIfTheLinkHasNoQueue` is marked.
