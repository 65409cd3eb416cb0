# On Java 21, callbacks that block in `synchronized` stop the publisher

**Found by** a model that was testing the libraries.

**Cause.** Callbacks and requests run on virtual threads. Before Java 24, one that blocks inside `synchronized` keeps its carrier, and a few take them all.

**Fix.** Requests, their timers and the token supplier have platform threads. Callbacks keep their virtual ones. But if a thread waits for a receipt, or for a future made from it, and the receipt has had no carrier for 100 ms, a platform thread completes it (`ReceiptFuture`). So there are no more of those threads than waiters.

**Not chosen.** Requests on platform threads are not enough, since a receipt still needs a carrier. All callbacks on platform threads would take a thread for each one that blocks, up to every pending event, and a cap on those threads brings the deadlock back on every Java.

**Test.** In `clients/conformance/particular.test.ts`: "callbacks that keep every carrier thread hold up no publish". On Java 21.0.10 and a real replica, 100 callbacks each published and waited inside one monitor. That had not ended after 40 s, and now took 19 s on three busy cores.

**Cost.** A platform thread for each request under way, one started for each call of the token supplier, and a timer for each receipt that is waited for. With no token, 500 publishes in turn took 3.4 and 3.8 s, against 3.8 and 4.8 s before, which is within the noise.

**What is left,** with a marked test beside the first. `allOf` makes an ordinary future, so a wait through it is not seen. It lasts until a carrier is free, which is never if the callbacks themselves wait that way.
