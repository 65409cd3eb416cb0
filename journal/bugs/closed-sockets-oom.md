# Closed sockets stayed in memory

**Found by** a model that tested the guards of both ports. A user at their limit on topics opened and closed 1,000 sockets five times, each with half a message. That ended a replica of 128 MiB.

**Cause.** `StaleSockets` kept each socket that it had pinged for up to 64 s, though it had closed and left every budget.

**Fix.** A socket that closes is forgotten there. Reading for the same mistake found three more. A publish in hand counted 256 bytes and kept its closed connection: it now holds only a `Requester`. A read of history or of the homes kept its token's patterns, uncounted: 300 abandoned reads held 20 MB, and now hold 3. A publish that waited for its token's judgement counted only its text.

**Test.** `RandomClientsTest`, with a mutant, and `KeptBytesTest.aPublishThatOutlivesItsConnectionDoesNotKeepIt`.

**Cost.** While `/v1/homes` waits for its token to be judged, its connection is not read.
