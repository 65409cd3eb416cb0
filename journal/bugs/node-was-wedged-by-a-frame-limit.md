# Behind a proxy that limits frames, Node never got a large event

**Found by** a model testing [the fix for broken sockets](compression-cost-clients-their-events.md), which had caused it.

**How it showed.** A proxy passed frames of up to 64 KiB, and an event of 120 KB fitted only when deflated. Node opened 27 sockets in 90 s, and got neither it nor the next. If the proxy closed with 1009, the client also blamed its token.

**Cause.** Node always declined compression, so its sockets never took turns. Every 1009 was read as a token that is too large.

**Fix.** Node starts plain, and accepts compression for one socket after a second break in a row that left a topic behind. Taking turns from the first break was passed over: any early cut would have put events behind the thread pool again. Once the client is connected, a 1009 counts as a protocol error.

**Tests.** `Node accepts compression only once closes with … have kept it behind`, in `fallback.test.ts`. The conformance case `compression is offered again if a plain socket breaks too` now covers Node.

**Cost.** After two such breaks on a poor network, Node inflates on its thread pool until that socket ends. A renewed token that is too large is reported one socket later.
