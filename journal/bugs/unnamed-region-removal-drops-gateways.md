# In a cluster with no name, removing a large region cut off the gateways

**Found by** a model testing the operator's tools. It removed a region of 16 that stood first in the file, as the manual says. Restarted replicas refused their gateway as a stranger, and 242 and 293 publishes got 503.

**Cause.** [Our own check](unnamed-gateway-takes-a-stranger.md) compares the first 16 addresses of the caller's file, and all of those had been removed.

**Fix.** Up to eight of the 16 are of the called replica's region, which both files have. The rest are taken from each region in turn.

| Also considered | Why not |
|---|---|
| Send every address | 0.4.0 takes a first frame of at most 1,024 bytes |
| A random sample | A region that is most of the cluster is still most of the sample |

**Cost.** A region of under nine may still refuse a gateway whose file differs by several large regions at once, until both have the same file.

**Test.** `UnnamedClustersTest#andOneWhoseFileHasARegionMoreOrLess`.
