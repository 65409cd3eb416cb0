# A user's second `sub` opened the next user's client

**Found by** a model attacking the fixes to the clients. Ann had two hooks, whose tokens had different `sub`s. `user` became Bob before they changed, and his client got her events.

**Cause.** [The guard](react-refreshed-token-passes-guard.md) took any second `sub` for the next user's, come early, and never remembered it.

**Fix.** A second hook's first `sub` is hers, if the first hook is still mounted. Any other becomes hers after 10 s. Her time on the page lasts while any hook is hers, so a hook with no user, or another, does not end it.

**Tests.** "a second hook's sub" and the next, in `token-owners.test.ts`.

**Cost.** If Bob's token comes over 10 s before his id, and its `sub` is not his id, he is refused until the page is reloaded.

## What no guard can tell

The hook sees only users, tokens and their times. With a `sub` that is not the user's id, each pair of stories below gives it the same ones.

| It sees | One story | The other | It chooses |
|---|---|---|---|
| Ann, a second `sub`, and Bob within 10 s | She changed her workspace | His token came first | Bob's |
| Ann, Bob, and then an unknown `sub` | Her fetch ended late | Hers was cancelled, and this is his | Bob's |
| Ann's first call of `token` ends after Bob has come | It gives her token, and his call gets the same from a cache | It gives the token of whoever is signed in by then | [Ann's for 10 s](react-closed-client-claims-next-token.md), and then Bob's |

To refuse in the first two would lock out users of ordinary applications. A `sub` that is the user's id settles all three.
