# Publishes waited for a token function that hung, though the token in hand was good

**Found by** a model that was testing the libraries on real processes.

**How it showed.** With the token service silent, publishes took 10 s in TypeScript, Python and Go, or failed under a timeout of 5 s.

**Cause.** Each waited for a renewal that was under way.

**Fix.** Python and Go wait only if the token has under a second left. TypeScript is still open, since its sockets share that code and rely on the wait.

**Test.** `TestAGoodTokenServesWhileItsRenewalHangs`, and the marked `hung-token.test.ts`.

**Cost.** None.
