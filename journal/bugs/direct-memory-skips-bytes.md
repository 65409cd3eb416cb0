# Running out of direct memory could skip bytes or end the process

**Found by** a model that read the client port for what a client can fill. It was not seen on a real process.

**Cause.** When a socket is full, `ClientWire` copies the rest of the write into a Netty buffer. At the limit on direct memory Netty throws, which the JVM does not treat as running out of heap. In a turn of delivery that ended the process. After a drained socket the loop only logged it, and the connection went on without those bytes.

**Fix.** The one client that needed the buffer is closed, and returns with its cursors. A read that finds no buffer closed its client already. Ending the process was the other choice, but clients are what fills this memory.

**Test.** `BurstTest.withNoDirectMemoryOnlyTheSocketThatNeedsSomeIsClosedAndItGetsNoLaterBytes`.

**Cost.** None.
