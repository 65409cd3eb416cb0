# A second `init` wrote over the operator's private key

**Found by** a model testing the operator's tools. It put a public pair in the gateways' folder, as the manual says, and ran `init --gateway-host` again. The pair was gone.

**Cause.** That option always issued a new pair. Also, any pair whose certificate was missing was made anew, over a key that might be waiting for its certificate.

**Fix.** `--gateway-host` replaces only a certificate that `init` issued, which it knows by the name `client.lantern.invalid`, and otherwise says that it kept the pair. A key with no certificate stops the run, with what to do.

**Test.** `InitCommandTest.newGatewayHostsReplaceAnIssuedPairButNeverTheOperatorsOwn` and `aKeyThatAwaitsItsCertificateIsKept`.

**Wrong guesses.** Checking the signature against today's authority would take `init`'s own pair for the operator's once the authority had been rotated.

**Cost.** After a run that was interrupted between a key and its certificate, the operator has to move that key away.
