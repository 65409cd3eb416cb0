# A reverted machine repeats its nonces

**Found by** a model reviewing the transport. A UDP packet's nonce was its number. A machine that went back to a snapshot of its memory sealed other bytes under the same numbers, until its next connection. That shows an eavesdropper how two payloads differ, and lets it forge packets under that key.

**Cause.** Whatever is kept in memory repeats, a random generator's state too. The clock may be set right only later.

**Fix.** The nonce's last four bytes, which were zero, are now an HMAC of the number and the payload. Two different payloads under one number share a nonce once in 2^32. The salt travels in the lower half of the key's id, so packets are no larger.

A receiver says that it reads salts by giving a key whose id has zeros there. An older sender then sends the salt 0, and an older receiver's ids get none, so the two releases work together.

**What is left.** TLS numbers its records in the same way. A reverted machine may write some to a TCP connection from before the snapshot, until the peer resets it. That [cannot be mended](revert-repeats-tls-nonces.md).

**Tests.** `RevertedSenderTest`, `DatagramKeyTest`.

**Cost.** The sender computes one HMAC-SHA256 for each packet. That was not timed.
