# `lantern form` voided its own token, and reported failure

**Found by** a model that was testing the operator's tools. With an admin token that had a `sub` and an `iat`, the region formed, and the command exited with 1.

**Cause.** Forming voids every older revocable token. The command then asked for the state with its void token, and counted no lane as done.

**Fix.** A replica gives that refusal only once all its home's lanes have formed. So the command takes it as the answer.

**Options.** The admin port could show its state to a token that is merely too old. But a restore would then give that much back to a revoked token.

**Test.** `rebuilt-home.test.ts`, "forming succeeds, though it voids the token of the command".

**Cost.** None. The token is still void afterwards, as the command says.
