# After one rotation, a leaked secret stays valid when it is replaced

**Found by** a model following the guide to rotating keys, in 2 runs of 2.

**Cause.** A rotation ended by deleting `jwt.key.next` from the folders that `init` writes. Copying a folder deletes nothing, so each machine kept that file, and trusted it for ever. [The earlier fix](init-keeps-retired-secret.md) reached only the operator's own folders.

**Fix.** Every folder from `init` has `jwt.key.next`, which is empty between rotations, and an empty one counts as none. So each copy overwrites it.

A machine cannot tell a stale file from a rotation that is under way, so the upgrade alone cannot drop one. Each replica now reports the fingerprints of the keys that it trusts. `lantern status` names a replica whose keys differ from most, and one that accepts a secret which the files beside the command's own config lack.

The admin key, the public keys and the authority are each one file that a copy overwrites, so they do not have the mistake. `init` had also mirrored a `.next` for them, which nothing read.

**Not chosen.** Filling the spare file with the secret in use, which 0.8.0 could read. Someone who then replaced `jwt.key` on a machine would leave the leaked secret valid in a file that they never made.

A tester then emptied the file with `echo`, whose newline made it a bad secret, so the leaked one stayed in use. White space now counts as empty.

**Test.** `ReplacedSecretTest`.

**Cost.** Release 0.8.0 refuses an empty `jwt.key.next`, so the folders must be copied after the upgrade, and that file deleted to go back.

**What is left.** Gateways report no fingerprints. Running `init` and copying the folders mends them too.
