# On Java 21, callbacks that block in `synchronized` stop the publisher

**Found by** a model that was testing the libraries.

**Cause.** Callbacks and requests run on virtual threads. Before Java 24, one that blocks inside `synchronized` keeps its carrier, and a few take them all.

**Test.** In `clients/conformance/particular.test.ts`, marked: "callbacks that keep every carrier thread hold up no publish".

**Why it is open.** Two designs were weighed, and neither was built. Requests on platform threads are not enough, since a receipt still needs a carrier. Callbacks on platform threads would take a thread for each one that blocks, up to every pending event, and a cap on those threads brings the deadlock back on every Java.
