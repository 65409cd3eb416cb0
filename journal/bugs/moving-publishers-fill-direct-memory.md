# Publishers' sockets filled the direct memory on their way to their thread

**Found by** `held-bytes.test.ts` on a saturated machine. A quiet user's publish had no answer after 300 s.

**Cause.** A socket that opens with a POST moves to the publishers' thread, with all that has been read from it. No budget counted those bytes. While that thread checked thousands of large tokens, they reached the JVM's limit on direct memory. Each allocation then ran a full collection, and slept.

**Fix.** A socket whose purpose is not yet known is read once for each poll, so it moves with about 2 KiB.

**Test.** The same. Three copies on four cores took over 70 s and 200 full collections each. With the fix they took 18 to 24 s, and asked for none.
