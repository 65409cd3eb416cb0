# Java's `cursor()` lacked the last event after `done()`

**Found by** a model that was testing the libraries on real processes.

**How it showed.** A job closed its subscription from the listener, saved the cursor, and handled that event again on its next run.

**Cause.** `done` completed inside the listener, and the cursor moved after it.

**Fix.** A listener's own close completes `done` once the listener has returned.

**Test.** In `clients/conformance/particular.test.ts`: "once a subscription is done, its cursor covers the last event".

**Cost.** None.

**What a second tester found.** A listener that closed its subscription and then waited for `done()` hung. That listener now gets a future that is already complete.
