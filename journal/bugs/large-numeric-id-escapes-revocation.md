# A revocation missed a user whose `sub` was a large number

**Found by** a model that was testing tokens. It revoked the user 12345678901234567891. The call gave `stored`, and the token went on reading.

**Cause.** The JWT library reads a number of over 63 bits as a double, so the token was known by a rounded name. Neighbouring ids also shared their limits.

**Fix.** `TokenNames` reads such a number again, with all its digits. The same mistake had other forms:

| Name | Now |
|---|---|
| `42.0`, `1e3`, a list or an object | The token is refused, since nobody would guess how the library spells it |
| An empty string, as the token's only name | The token is refused, as its revocation always was |
| 0, a negative or a large number, in the call | It is taken |
| A number over 2^53, given to TypeScript's `revoke` | It is refused, since it has lost digits already |

**Wrong guess.** Nobody seemed likely to have revoked a rounded name. But a model that was testing this fix found it in `/v1/connections`, revoked it under 0.6.0, and saw the upgrade revive the token. Such a token now answers to both names. Processes of 0.6.0 still know only the rounded one.

**Tests.** `RevocableTokensTest`, and `revoking.test.ts` on real processes.

**Cost.** An issuer of the first two kinds must change before the upgrade.
