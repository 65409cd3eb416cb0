# A second `init` wrote over the operator's private key

**Found by** a model testing the operator's tools. It put a public pair in the gateways' folder, as the manual says, and ran `init --gateway-host` again. The pair was gone.

**Cause.** That option always issued a new pair. Also, any pair whose certificate was missing was made anew, over a key that might be waiting for its certificate.

**Fix.** `--gateway-host` replaces only a matching pair that the folder's authority signed, and otherwise says that it kept the pair. A key with no certificate stops the run, with what to do.

**Test.** `InitCommandTest.newGatewayHostsReplaceAnIssuedPairButNeverTheOperatorsOwn` and `aKeyThatAwaitsItsCertificateIsKept`.

**Wrong guesses.** The first fix knew `init`'s certificates by the name `client.lantern.invalid`, so as to survive a change of authority. A model testing that fix showed that an operator's own has that name too if proxies check it (`init-replaces-own-key-with-proxy-name`).

**Cost.** After a run that was interrupted between a key and its certificate, the operator has to move that key away. So too with a pair from an earlier authority.
