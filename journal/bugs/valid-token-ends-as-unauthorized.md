# One stalled socket ended a valid token's subscriptions

**Found by** a model that was testing the libraries on real processes.

**How it showed.** With one address and a fixed token, a socket that stalled for 10 s as it opened ended every subscription in Python, Java and Go.

**Cause.** The replica closes a socket that has shown no token with 4401 too, and the libraries counted that as a refusal.

**Fix.** They go by the close's reason, which 0.6.0 words in the same way. Another close code would have broken the contract.

**Test.** In `clients/conformance/particular.test.ts`: "a socket that never got the token ends no subscription".

**Cost.** None.
