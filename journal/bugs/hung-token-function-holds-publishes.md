# Publishes waited for a token function though they had a good token

**Found by** a model that was testing the TypeScript publisher.

**Cause.** `Tokens.get` always waited for a renewal that was due, for up to 10 s.

**Fix.** It starts the renewal, and gives the token in hand. A connection still waits, with `newest`, since it must send the new token when that comes.

**Test.** `hung-token.test.ts`.

**Cost.** A publish can leave with a token that is about to expire. It is then refused, and sent again with a new one.
