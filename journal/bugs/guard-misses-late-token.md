# A token of Ann's that is first seen after she has left is taken for Bob's

**Found by** a model attacking the fixes to the clients. It is what [an earlier fix](react-late-token-of-last-user.md) left.

**Why no guard can fix it.** The hook is given `user: 'ann'` with no token yet, then `user: 'bob'`, and then a token that it has never seen, whose `sub` is neither id. In one application that is Ann's fetch, ending late. In another hers was cancelled, and this is Bob's. The hook gets the same values at the same times in both. If it refuses the token, the second locks Bob out, and 0.4.0's manual allows that application.

| Other evidence | Why not |
|---|---|
| `iat` | Bob's token may be the older, as in a switcher of accounts. It is also from another clock |
| Another claim that equals Ann's id | Ids such as `7` turn up in claims about teams and boards |
| Waiting for a second token | Bob's application sends none until this one is half spent |
| Asking a replica | It knows the token, and nothing of `user` |

The token is one that the application itself gave this browser, and gave the hook with `user: 'bob'`. A `sub` that is the user's id settles it.

A quick switch from Ann to Bob and back is the same case. The guard was given all 48 ways in which their three calls of `token` can end after she is back. With ids for `sub`s, none went wrong. With others, 19 did: in each, her last call gave his token before any call of his had been granted it. It then stays hers, so he is also locked out until the page is reloaded. Those are the inputs of a Bob who is offered her token, and must be refused it.

**Fix.** The application says whose the token is: `token: {user, jwt}`, or a function that gives that. The hook uses it only for that user, and needs no guess. The manual's recipe now does this.

An application could build the pair from two stores, and put the new user beside the old text. So the same text is refused for a second user, which is a contradiction and no guess.

| For a bare JWT | Why |
|---|---|
| Refuse it unless its `sub` is the `user` | Not chosen. It would lock out every application of 0.5.0 whose `sub` is a login's id |
| Delete `token-owners.ts`, and believe it | Not chosen. Those applications would lose the guard that catches all the other orders |
| Keep the guess, and warn once when a page has had two users | Chosen. The manual lists the guess under what is left to the user |

**Tests.** `user-tokens.test.ts`, and "a token with its user needs no sub" in `react-orders.test.ts`, which plays every order in Chromium. The marked test in `token-owners.test.ts` now asserts the guess that the manual describes.

**After 0.6.0.** The first option was taken after all, with an upgrade step. `token-owners.test.ts` asserts the refusal.
