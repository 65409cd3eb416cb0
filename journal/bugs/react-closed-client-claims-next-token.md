# The last user's late call locked the next user out

**Found by** a model attacking the fixes to the clients. `user` became Bob while Ann's first call of `token` was out. It ended with Bob's token, and he was refused until the page was reloaded.

**Cause.** [The new guard](react-refreshed-token-passes-guard.md) filed whatever her call gave under her, for good. That is right if it gives her own token, which a cache may then give to Bob. [Nothing tells the two apart](react-second-sub-passes-guard.md#what-no-guard-can-tell).

**Fix.** A `sub` that first comes after she has left is hers for 10 s. If the application still offers it to Bob after that, it is his.

**Wrong guess.** At first the 10 s ran out even if she had come back and was using it, as when `user` flickers during the call. A model attacking the fix got her events on Bob's page that way. Her use now makes it hers for good.

**Tests.** "a sub that first comes to her call after she has left" and the next, in `token-owners.test.ts`.

**Cost.** Bob waits those 10 s. An application that goes on giving him her token for longer is believed.
