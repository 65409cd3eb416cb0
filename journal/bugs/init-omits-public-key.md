# The folders that `init` filled lacked the config's public key

**Found by** a model testing the operator's tools.

**How it showed.** With `auth: {public_key_file: pub.pem}`, as the manual advises for gateways, a second `init` succeeded. The `serve` line that it printed then exited with "no such file".

**Cause.** `init` copied a fixed list of files, and not the one that the config names.

**Fix.** It also copies the token key that the config names, if that lies in its folder.

**Cost.** None.

**Wrong guess.** See [init-skips-absolute-secret](init-skips-absolute-secret.md).

**Test.** `InitCommandTest#aPublicKeyReachesEveryFolder`.
