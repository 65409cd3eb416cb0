# Trailers and chunk extensions ended a replica

**Found by** a model testing the client port. A few thousand sockets with no token each sent one long trailer and waited. The replica ran out of heap at a fifth of its limit on sockets.

**Cause.** `RequestDecoder` counted a request's text only until its body began. Netty parses trailers and chunk sizes in the same buffer, which never shrinks, and keeps each trailer until the last.

**Fix.** Whatever the decoder consumes and does not pass on as content counts as held input, wherever in the request it lies.

**Test.** `held-bytes.test.ts` fills a real replica's sockets in fifteen ways. The two with trailers and the one with an extension end 343fa51.

**Cost.** A subtraction for each part of a body.
