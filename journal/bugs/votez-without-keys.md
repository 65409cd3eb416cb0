# A rolling restart goes on past replicas that have no token keys

**Found by** a model following the manual's rolling restart while the key server was down. Every gate said yes, and in the end the whole region refused every publish. 0.4.0 does it too.

**Cause.** `/votez` asked only the core whether it was ready. `/readyz` also asks whether there are keys.

**Fix.** `/votez` starts from the same test as `/readyz`.

**Test.** `AdminTest.aRolloutWaitsAtAReplicaThatHasNoTokenKeys`.

**Cost.** A rollout waits for the key server.
