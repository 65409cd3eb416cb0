# After a refresh, the last user's token opened the next user's client

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** Tokens had no `sub`. Ann's was refreshed, `user` became Bob, and Bob's page got her events.

**Cause.** The hook remembered only a client's first token. It also forgot that on a remount.

**Fix.** `TokenOwners` keeps, for the whole page, whose each token is:

- A `sub` that is the user's id is that user's.
- So is the first unknown `sub` after the user came. A second is [at first](react-second-sub-passes-guard.md) taken for the next user's, come early.
- A token with no `sub` belongs to the user with whom it was first seen. Text is noted as it is rendered, whether or not a client asks for it.

**What cannot be told apart.** With no `sub`, Bob's token before his id looks exactly like a refresh of Ann's, so it is refused until he has another. A token of Ann's that is first seen after she has left looks exactly like Bob's, and passes.

**Tests.** `react-orders.test.ts` plays every order of changes to `user` and `token` in Chromium: as text and as a function, with three kinds of `sub`, with and without remounts. `token-owners.test.ts` has longer histories.

**Cost.** That refusal. Also, two components on a page can no longer use one token under different `user` values.
