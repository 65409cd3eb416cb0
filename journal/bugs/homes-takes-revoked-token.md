# `GET /v1/homes` answered a revoked token

**Found by** a model that was testing tokens. History gave the token 401, and this path gave it 200.

**Cause.** It checked only the signature and the expiry.

**Fix.** It answers a token that could read some home there.

**Test.** `revoking.test.ts`, "the admin ports refuse a revoked token".

**Cost.** A process that knows no home's revocations gives a revocable token `not_ready` here too.
