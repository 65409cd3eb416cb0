# `init` keeps a retired secret in every folder

**Found by** a model following the manual's key rotations. After one rotation, the secret leaked and was replaced. Tokens signed with it were still accepted.

**Cause.** [An earlier fix](operator-leads.md) had `init` copy `jwt.key.next` into each replica's folder. It never removed the copy, so the next copying of the folders put it back on the machines. No release had this.

**Fix.** The folders mirror the file's absence too.

**Test.** `InitCommandTest.andLeavesThemOnceTheRotationIsOver`.

**Cost.** A `jwt.key.next` that was put only into one of `init`'s folders is deleted, as a `jwt.key` there is overwritten.
