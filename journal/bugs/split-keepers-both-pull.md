# Two keepers that cannot hear each other both pull (open)

**Found by** a model that read the design for exceptions to promise 4.

**How it shows.** A lane has only two keepers left, and the way between them is cut. Each event enters the region twice. No subscriber gets one twice.

**Cause.** Both hear a majority, so neither side outranks the other. Only a keeper can pass a lane on.

**Why it is not fixed.** Neither option was built.

| Option | Against it |
|---|---|
| Senders refuse one of the two | Its viewers get no events, though it is ready and has a working path. That is worse than the second copy |
| A replica that does not keep the lane passes it on | It needs a new kind of link inside a region |

**Test.** `SplitKeepersTest`, marked.
