# The hooks believed `{user, jwt}` though the JWT named another user (partly open)

**Found by** a model that was reviewing the hooks. An application that puts the current user beside a stored JWT opened Bob's client with Ann's token. The only guard was for the very last JWT that the page had used.

**Fix.** The page remembers each user who has had a token whose `sub` is her id. It refuses a pair that puts such a `sub` beside another user, or another `sub` beside such a user.

**What is left.** On a page that has just loaded, `{user: 'bob', jwt}` with the `sub` `ann` looks exactly like Bob's own token from a backend whose `sub` is a login name. The pair exists for such backends, and is the cure that the refusal of a bare JWT names. To refuse every other `sub` would lock out each of their users, in applications that follow the manual.

**Tests.** Two in `user-tokens.test.ts`, and a marked one there for the fresh page.

**Cost.** A backend that gives one user tokens of both kinds has the second kind refused until the page is loaded again.
