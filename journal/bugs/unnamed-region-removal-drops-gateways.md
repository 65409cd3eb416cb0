# In a cluster with no name, removing a large region cut off the gateways

**Found by** a model testing the operator's tools. It removed a region of 16 that stood first in the file, as the manual says. Restarted replicas refused their gateway as a stranger, and 242 and 293 publishes got 503.

**Cause.** [Our own check](unnamed-gateway-takes-a-stranger.md) compares the first 16 addresses of the caller's file, and all of those had been removed.

**Fix.** The digests are half as long, and up to 150 are sent. First come those of the called replica's region, which both files have, and then each region in turn.

**Wrong guess.** That order alone, with 16 digests. A model that attacked it shrank a region from 13 to 3, and the gateway was refused again (`unnamed-shrink-drops-gateways`). Any small sample can be the part that an operator removes.

| Also considered | Why not |
|---|---|
| Send every address, however many | 0.4.0 takes a first frame of at most 1,024 bytes |
| A random sample | A region that is most of the cluster is still most of the sample |

**Cost.** Up to 600 bytes in each first frame of a cluster with no name.

**Test.** `UnnamedClustersTest#andOneWhoseFileHasARegionMoreOrLess`, and the case after it.

**Since then** [a name is required](../forming-on-an-order.md), and this rule and its tests are deleted.
