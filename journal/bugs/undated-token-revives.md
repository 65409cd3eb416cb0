# A revoked token with no `iat` works again once every home has lost its history (open)

**Found by** a model. Its test was marked in 589be11e.

**How it shows.** A revoked token with no `iat` works again after every home, or the only one, is rebuilt or restored at once.

**Why it is open.** Nothing is left that names the token, and it has no date to be voided by. [The design's entry](../revoking.md) has the argument.

**Test.** Marked, in `RevokingTest`.
