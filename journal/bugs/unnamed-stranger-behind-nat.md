# A gateway behind NAT uses another unnamed cluster's replica

**Found by** the model that wrote [the rule for gateways](unnamed-gateway-takes-a-stranger.md), as a gap in it.

**Why no detector could end it.** A gateway starts with a file of outside addresses, and only B answers, from a file of inside ones. In one run B is its own cluster's, and the rest are down. In the other, B's outside address now leads to a namesake in another cluster. The gateway has no disk, its file shares nothing with either B's but ids, and neither cluster has a name. So each end gets the same bytes in both runs. In the first the gateway must serve, since it reaches a replica of its region, and 0.4.0 does.

Some cases have more evidence. None was built, since each strands a sound gateway and leaves the case above:

| Evidence | Also seen when |
|---|---|
| B and another replica that the gateway reaches do not know each other's process | They are cut off from each other, or one has just restarted. With two, nothing says which is the stranger |
| B's file differs from those of the replicas that the gateway has used | The region's machines were replaced, and the outside addresses kept |
| B's epoch differs from the last that the gateway heard | The region was rebuilt or restored |

**Fix.** [`cluster` is required](../forming-on-an-order.md), and the code that judged callers by their addresses is deleted. That breaks config files which earlier releases accept.

**Test.** `ConfigTest` and `forming.test.ts` for the missing name, and `PeerNetworkTest` for peers of another name or none.
