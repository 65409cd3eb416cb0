# A gateway's keys could sign admin tokens

**Found by** a model that was listing what the manual admits. The manual called it a risk of `hmac_secret_file`, but `lantern init` set every cluster up that way.

**Cause.** A gateway needs the HMAC secret to check tokens, and whoever can check one can sign one. A gateway faces the public, and an admin token can remove voters and delete events.

**Fix.** Admin tokens have a key pair of their own, `auth.admin_key`. With it, no other key's `admin` claim counts. `lantern init` makes the pair, and gives the gateways only its public half.

**Options.** Having `init` write `public_key_file` needs no new setting. But every backend that follows the manual signs with HS256, and would have to change.

**Test.** `GatewayKeysTest`.

**Cost.** In a cluster that `init` writes from now on, a program that signs its own admin tokens must use `admin.key`, by ES256. An older config is left as it is, since 0.6.0 refuses the setting. It stays exposed until its operator [adds it](../../docs/tokens.md#the-admin-key).
