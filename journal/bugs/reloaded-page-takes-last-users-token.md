# After a page load, the React hooks opened Bob's client with Ann's token

**Found by** a model that was testing the hooks in Chromium. The application kept its token in `localStorage`, and Bob signed in by a redirect. His page was `live` on a topic that only Ann may read.

**Cause.** The hooks guessed whose a bare JWT was if its `sub` was not the `user`. They refused it only if this page load had seen it, or its `sub`, with another user. A new page has seen nobody. The same guess was known to fail for a token that [first came after its user had left](guard-misses-late-token.md).

**Fix.** The guess is gone, with `token-owners.ts`. A bare JWT is used only if its `sub` is the `user`. Any other gets `no_token`, with a message that names the cure. A numeric `sub` above 2^53 names nobody, since JavaScript rounds it to another user's id.

**Tests.** `token-owners.test.ts`. In Chromium, "a page that loads with Bob signed in" in `react-users.test.ts`, and every order of changes in `react-orders.test.ts`, which now also forbids Ann's client to use Bob's token. The tests of the guess's own rules went with it.

**Not chosen.** Keeping the guess for tokens with no `sub`. After a page load it is just as blind.

**Cost.** An application whose bare tokens have another `sub`, or none, must pass `token: {user, jwt}`. Until then its pages do not connect.
