# A gateway of an unnamed cluster used another cluster's replica

**Found by** the model that wrote [the rule for replicas](known-16-unnamed-clusters-mix.md), as a gap in it.

**How it showed.** An address passed from production to staging. While production's replicas were paused, its gateway served staging's events.

**Cause.** A replica is checked by a call to its listed address. A taker has none, and was not checked.

**Fix.** The replica compares where the two config files put the other replicas, and serves the taker only if at least half agree. Both say whom they refuse. A replica that has [moved](unnamed-moved-replica.md) needs that half too, where one address used to do. Neither end judges before it has looked every name up, since an empty list would agree with any.

| Also considered | Why not |
|---|---|
| Compare the names before DNS | Two copies of one manifest have the same names |
| Compare which process answers for a third replica | A gateway need not reach other regions, and must work while the rest of its own is down |
| A gateway remembers an id of the cluster | It has no disk, and a region that was rebuilt on empty folders would have another |

**Cost.** Only clusters with no name pay. Each process looks every name up every 10 s. A gateway whose first call comes before its look-ups end starts 250 ms later. It is refused, until it has the new file, once over half of the other replicas have moved or the cluster has shrunk to one.

**What is left.**

- A taker that knows the replica by another address than the replica's own file does, as behind NAT, is served unchecked. Refusing it would stop deployments that 0.4.0 allows. This is [`unnamed-stranger-behind-nat`](unnamed-stranger-behind-nat.md).
- Where two files agree on half of the other addresses, or list no other, every input is that of one cluster whose machines were replaced or moved. Only a name can tell them apart.

**Test.** `UnnamedClustersTest#itServesOnlyAGatewayWhoseFileAgreesOnHalfOfTheOthers`. It replaces the marked test, whose case is its first row.

**Since then** [a name is required](../forming-on-an-order.md), and this rule and its tests are deleted.
