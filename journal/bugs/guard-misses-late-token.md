# A token of Ann's that is first seen after she has left is taken for Bob's (open)

**Found by** a model attacking the fixes to the clients. It is what [an earlier fix](react-late-token-of-last-user.md) left.

**Why no guard can fix it.** The hook is given `user: 'ann'` with no token yet, then `user: 'bob'`, and then a token that it has never seen, whose `sub` is neither id. In one application that is Ann's fetch, ending late. In another hers was cancelled, and this is Bob's. The hook gets the same values at the same times in both. If it refuses the token, the second locks Bob out, and 0.4.0's manual allows that application.

So nothing further was built.

| Other evidence | Why not |
|---|---|
| `iat` | Bob's token may be the older, as in a switcher of accounts. It is also from another clock |
| Another claim that equals Ann's id | Ids such as `7` turn up in claims about teams and boards |
| Waiting for a second token | Bob's application sends none until this one is half spent |
| Asking a replica | It knows the token, and nothing of `user` |

The token is one that the application itself gave this browser, and gave the hook with `user: 'bob'`. A `sub` that is the user's id settles it.

A quick switch from Ann to Bob and back is the same case. The guard was given all 48 ways in which their three calls of `token` can end after she is back. With ids for `sub`s, none went wrong. With others, 19 did: in each, her last call gave his token before any call of his had been granted it. It then stays hers, so he is also locked out until the page is reloaded. Those are the inputs of a Bob who is offered her token, and must be refused it.

**Test.** The last in `token-owners.test.ts`, marked as expected to fail.
