# A token given as text made `useLantern` report an error on every load

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** The manual's sample reported `no_token`, with a `ReferenceError`, and connected a second or more late.

**Cause.** With text, the guard ran inside the client's constructor, and read the variable that the client was about to be put in. The tests waited for `live`, and never looked at errors.

**Fix.** [The new guard](react-refreshed-token-passes-guard.md) does not depend on the client. It costs nothing.

**Test.** Every scene of `react-orders.test.ts` begins by requiring a connection with no error.
