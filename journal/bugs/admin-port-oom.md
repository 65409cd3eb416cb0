# The admin port could be run out of heap with no token

**Found by** a model that tested the guards of both ports, in two ways. 250 unfinished heads of 15,500 short lines ended a process of 192 MiB. So did 15 s of abandoned requests for `/metrics`, on 128 MiB.

**Cause.** The admin port had an HTTP stack of its own. Netty's decoder limits only the headers' bytes, and no budget counted heads, pipelines or unread replies. Each request had a thread, which outlived the connection that bounded it.

**Fix.** It uses the client port's `RequestDecoder` and `HeldInput`. 32 workers take requests from a line, and a request leaves the line when its connection closes. See [the options](../bounds-of-the-admin-port.md).

**Test.** `RandomClientsTest`, with a mutant for each, and four tests in `AdminConnectionTest`.

**Cost.** A head of over 128 lines gets 400. While 32 slow requests are being worked on, others wait, though not a `/readyz` that is known to pass.
