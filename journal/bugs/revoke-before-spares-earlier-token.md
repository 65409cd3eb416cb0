# Revoking with `before` spared a token from earlier in that second

**Found by** a model that was testing the libraries. It made a token, and 300 ms later revoked its user with the present time as `before`. The call succeeded, and the token went on reading.

**Cause.** Python, Java and Go rounded the time down. An `iat` is rounded down too, and only one under `before` is void. TypeScript and `lantern revoke` refused a fraction, which led callers to round it down themselves.

**Fix.** All five round up.

**Tests.** In the conformance suite, "a revocation covers the tokens from earlier in its own second". `revoking.test.ts` has the command.

**Cost.** A token from later in that second is void too, as with the default.
