# Two clusters with no name take each other's events (open)

**Found by** a model testing lost histories, from a caveat in the manual. An address passed from production to a staging cluster with the same replica ids, and production stored staging's events.

**Cause.** With no `cluster` name, a peer is known only by its id. The replica at the shared address takes calls from both clusters.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| A random id, drawn when the cluster forms | Regions form apart, so there is no one moment. And the shared machine is empty: it would take the id of whichever cluster called first |
| Compare the addresses in both config files | Addresses may differ between files, and change in a rolling restart. A name that resolves to a reused address shows no difference |
| Call back the address in one's own file, and compare a number drawn at each start | It is sound only if a caller that cannot be called back is refused, which would cut off replicas that can only call out |

[Lineages](../ranking-histories.md) keep either cluster from replacing the other's log on a majority. They do not stop the shared replica from passing a publish to the wrong leader.

**Test.** `UnnamedClustersTest`, marked as a known bug.
