# `init` left the old secret in its folders if the config named the installed path

**Found by** a model attacking [the fix for public keys](init-omits-public-key.md), which caused it.

**How it showed.** With `hmac_secret_file: /etc/lantern/jwt.key`, `init` exited 0 after the secret had been replaced. A new replica's folder had no secret, and the others kept the old one.

**Cause.** That fix copied only the key that the config names, and took a path outside the folder for the operator's own.

**Fix.** `jwt.key` is always copied, as before.

**Cost.** None.

**Test.** `InitCommandTest#soDoesANewSecretThatTheConfigNamesByItsInstalledPath`.
