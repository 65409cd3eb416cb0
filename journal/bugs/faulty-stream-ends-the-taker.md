# One bad message from a replica ends a gateway

**Found by** a model reading each check that a peer can reach, and then by flipping bits in the messages between a gateway and its replica. 180 of 300 seeds ended the gateway's process. A replica that takes slices runs the same code.

**Cause.** Messages are decoded as they come, and a malformed one closes its link. But they are unpacked later, where their meaning was checked as an invariant: an epoch that changes with no restart, a head that nobody asked for, a page that starts in the wrong place, events that do not decompress.

**Fix.** Those now count as malformed too. The taker drops what it has not unpacked, closes the link, and resumes from its positions.

**Not changed.** Slices have no checksum, so damage that still makes sense is believed; `peer_tls` prevents it. The cores of consensus and delivery still end the process if they throw, since their state is then unknown.

**Test.** `FaultyPeerTest`, which also passed with 3,000 seeds.
