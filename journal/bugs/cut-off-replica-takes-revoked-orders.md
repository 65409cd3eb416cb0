# A replica that could not hear its home took a revoked operator's orders

**Found by** the model that fixed [the admin port](admin-port-takes-revoked-token.md), which recorded it as a cost.

**Cause.** A home that is down must still be repaired, so such a replica takes orders from a token of the last 10 minutes. It went only by the copies that it had.

**The first fix.** Before it takes an order that may lose events, it asks every home's leaders about the token, and waits up to 1.5 s. That covers a region which keeps no other home, or whose copies are behind.

**Test.** `OperatorsTokensTest`.

**Cost.** Such an order takes up to 1.5 s longer.

**What that left.** A replica that reaches no home cannot tell a revoked token from the one that must repair it. Refusing both would leave operators who have only their identity provider's tokens with no way to repair a home.

**Why 0.7.0 went no further.** Let a token be issued after the replica was cut off. Either the other replicas are dead, and its order is the only repair, or they live behind the cut and have revoked it. The replica has the same disk, token and silence in both. These were weighed, and none was built:

| Rule | Why not |
|---|---|
| Take such orders only from a token with no `sub` and no `jti` | 0.6.0's manual lets an identity provider's token repair a home. Those operators would learn in a disaster that they need another key |
| Take them only over loopback | The commands reach each replica over the network. A proxy on the machine would also pass for its operator |
| Shorten the 10 minutes, or wait before obeying | A token can be revoked a moment after its issue, and the cut can outlast any wait |

**The fix.** It is the first of those rules. The argument only shows that such a token cannot be judged, and refusing it is safe. An order that may lose events now needs a home whose revocations are known, or a token with no `sub` and no `jti`. Anything else gets 409, which names that cure. The ten minutes and the question to every home are deleted.

The cost is that repairing a dead home needs the `admin_key` or the HMAC secret, or an issuer that can leave both names out. Seeing a replica's state, and orders that lose nothing, still need no known home.
