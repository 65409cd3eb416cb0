# One call to `revoke` voided a user's new tokens again and again

**Found by** a model that was testing the clients. With one region down, one call voided 5 to 9 successive tokens in 40 s, in each of the four libraries.

**Cause.** A library repeats the call until every home has stored it. With no `before`, each attempt meant "until now".

**Fix.** A 424 gives the `before` that was used, and each library sends that from then on.

**Options.** The library's own clock would need no change to the API. But one that is behind would spare tokens that the call must void.

**Test.** The conformance suite's `revoking.ts`.

**Cost.** None. An attempt whose answer is lost, or comes from 0.6.0, still leaves the next to choose its time.
