# A replica that could not hear its home took a revoked operator's orders

This is partly open.

**Found by** the model that fixed [the admin port](admin-port-takes-revoked-token.md), which recorded it as a cost.

**Cause.** A home that is down must still be repaired, so such a replica takes orders from a token of the last 10 minutes. It went only by the copies that it had.

**Fix.** Before it takes an order that may lose events, it asks every home's leaders about the token, and waits up to 1.5 s. That covers a region which keeps no other home, or whose copies are behind.

**Test.** `OperatorsTokensTest`.

**Cost.** Such an order takes up to 1.5 s longer.

**What is left.** A replica that reaches no home cannot tell a revoked token from the one that must repair it. Refusing both would leave operators who have only their identity provider's tokens with no way to repair a home. The test has a marked case.
