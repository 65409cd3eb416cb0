# The roll call never got through under peer TLS

**Found by** a model attacking [the roll call](stray-before-it-meets-a-neighbour.md). With the certificates of `lantern init`, the lone machine acknowledged 100 of 100 publishes.

**Cause.** A certificate could name only a replica that the config file lists. The roll call had been tried only with no TLS.

**Fix.** For this one service, the certificate may name the unlisted caller's id, or cover a listed host, as a wildcard does. An id with a dot does not count, or any host of a company's authority could stop a region of one.

**What is left.** A certificate that names only an unlisted host is refused, since nothing tells it from such a stranger's.

**Test.** `GatewayCertificateTest#anUnlistedReplicaMayOnlyCallTheRollAndOnlyWithACertificateOfItsOwn`.
