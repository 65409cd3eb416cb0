# The hooks believed `{user, jwt}` though the JWT named another user

**Found by** a model that was reviewing the hooks. An application that puts the current user beside a stored JWT opened Bob's client with Ann's token. The only guard was for the very last JWT that the page had used.

**First fix, in 0.7.0.** The page remembered each user who had had a token whose `sub` was her id. It refused a pair that put such a `sub` beside another user, or another `sub` beside such a user.

**What that left.** On a page that has just loaded, `{user: 'bob', jwt}` with the `sub` `ann` looks exactly like Bob's own token from a backend whose `sub` is a login name. No memory of the page can tell them apart.

**Fix.** The JWT's `sub` must equal `user`, in a pair too. The page remembers nothing. A token with no `sub` is refused as well, since it could be anyone's. The pair is still accepted, as applications pass it.

**Tests.** `user-tokens.test.ts`, and every order of changes in Chromium in `react-orders.test.ts`.

**Cost.** An application whose ids are not its tokens' `sub` must pass the `sub` as `user`. Until it does, its pages get `no_token`, with that cure.
