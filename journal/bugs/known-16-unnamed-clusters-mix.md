# Two clusters with no name took each other's events

**Found by** a model testing lost histories, from a caveat in the manual. An address passed from production to a staging cluster with the same replica ids, and production stored staging's events.

**Cause.** With no `cluster` name, a peer was known only by its id. The replica at the shared address took calls from both clusters.

**Fix.** In a cluster with no name, a caller must be the process at the address that the config file lists for its id. Its greeting says where its own file puts it, after DNS. If that differs, it is refused, and the listed address is called. It passes on its next call if the same process answered there, or [if it has moved](unnamed-moved-replica.md).

| Also considered | Why not |
|---|---|
| A random id, drawn when the cluster forms | Regions form apart, so there is no one moment. And the shared machine is empty: it would take the id of whichever cluster called first |
| Only compare addresses | They differ between files behind NAT or proxies |
| Only call back | That cuts off replicas that take no calls |

**Cost.** Only clusters with no name pay. Where files differ, a process's first call to each peer is refused. One that cannot be called at its listed address is refused if the two files agree on no other replica either.

**Still open.** Gateways have [a rule of their own](unnamed-gateway-takes-a-stranger.md), with its gaps. Callers of the last release do not say where they are, and are let in.

**Test.** `UnnamedClustersTest`.

**Since then** [a name is required](../forming-on-an-order.md), and this rule and its tests are deleted.
