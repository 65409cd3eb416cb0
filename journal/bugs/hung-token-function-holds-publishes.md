# Publishes waited for a token function that hung, though the token in hand was good

**Found by** a model that was testing the libraries on real processes.

**How it showed.** With the token service silent, publishes took 10 s in TypeScript, Python and Go, or failed under a timeout of 5 s.

**Cause.** Each waited for a renewal that was under way.

**Fix.** They wait only if the token has under a second left. TypeScript's sockets still wait, with `Tokens.newest`, since they must send the new token when it comes.

**Test.** `TestAGoodTokenServesWhileItsRenewalHangs`, and `hung-token.test.ts`.

**Cost.** None.

**A wrong first version** in TypeScript never waited. A second tester showed that an idle publisher then used its old grants once. It now gives each fetch 0.4 s.
