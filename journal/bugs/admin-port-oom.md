# The admin port could be run out of heap with no token

**Found by** a model that tested the guards of both ports, in two ways. 250 unfinished heads of 15,500 short lines ended a process of 192 MiB. So did 15 s of abandoned requests for `/metrics`, on 128 MiB.

**Cause.** The admin port had an HTTP stack of its own. Netty's decoder limits only the headers' bytes, and no budget counted heads, pipelines or unread replies. Each request had a thread, which outlived the connection that bounded it.

**Fix.** It uses the client port's `RequestDecoder` and `HeldInput`. A fixed number of workers take requests from three lines, and a request leaves its line when its connection closes. See [the options](../bounds-of-the-admin-port.md).

**Test.** `RandomClientsTest`, with a mutant for each, and six tests in `AdminConnectionTest`.

**Wrong guesses.** The first fix let go of a closed connection's requests in `channelInactive`. A model that tested it found that Netty runs that only after it has read every ready socket, so 250 pipelines sent at once still ended a process of 256 MiB. They are now let go as the socket closes. `RandomClientsTest` had missed it, since its clients arrive one by one. The first fix also had one line for all requests, and the same tester measured `/healthz` at 1.5 s behind 100 lookups of a topic, where it had taken 7 ms. Probes and lookups now each have their own.

**Cost.** A head of over 128 lines gets 400. While all the workers of a kind are busy, further requests of that kind wait.
