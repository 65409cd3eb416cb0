# A revoked token read events and ordered deletions on the admin port

**Found by** a model that was following other testers' leads. A replica was down during the revocation, and came back unable to reach its neighbours. The token read an event there, and ordered a shorter retention.

**Cause.** So that a home could be repaired, the admin port counted its home as known from 10 s after the start, for every request. It also judged a read of any topic by its own home.

**Fix.** `RevocationCheck` asks of each request what it needs. Only the state and the orders about members do without proof. An order that may lose events needs a fresh token instead, since a dismissed operator is issued none.

**Options.** Refusing those orders to every revocable token would be tighter. But an operator whose tokens all come from an identity provider could then never repair a home.

**Wrong guess.** Applying a config seemed to be no repair, so it first needed proof. A model that was testing this fix followed the runbook for a home that has lost log files, and was refused. That order now takes a fresh token too. The same model saw a new token's first request told to restart the replica, since the wait for its lookups was as long as the wait for a stuck thread. The port now waits longer. `rebuilt-home.test.ts` holds the first change, and no test the second.

**Tests.** `OperatorsTokensTest`, and in `revoking.test.ts` "an admin port that cannot learn of revocations".

**Cost.** While its home is down, a revocable token gets no connections or usage, and cannot finish an upgrade. A token that is both issued and revoked while a replica is apart can still force a repair there, for 10 minutes.
