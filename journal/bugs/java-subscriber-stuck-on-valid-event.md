# One valid event stopped every topic of a Java subscriber

**Found by** a model that was testing the libraries, with half an emoji in a member's name: `{"well done \ud83d": 1}`. The subscriber called the frame malformed, reconnected at the same cursor, and met it again. The Java publisher, which the outbox uses, refused the same data.

**Cause.** Jackson walks the data to find its end, and refuses a lone surrogate in a name. No setting turns that off. [`tail` had the same bug](tail-stuck-on-valid-event.md), and its fix was not carried to the library.

**Fix.** Jackson walks a copy in which each escaped surrogate is another escape of the same length. The data and the frame's own strings are cut from the original.

**Tests.** `clients/conformance/odd-data.ts` lists data that parsers dislike. Every library gets it from the scripted server ("data arrives as exact text"), and publishes, subscribes to and watches it on a real cluster (`cluster.test.ts`). Only Java failed.

**Cost.** Two more searches through each frame and each published event, and a copy of one that has such an escape. That was not timed.
