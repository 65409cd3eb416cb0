# One rejected task stopped a Java publisher's topic for good

**Found by** a model that was testing the libraries on real processes.

**How it showed.** The executor of the application's `HttpClient` was full for a second. That topic's futures never completed, and `close` hung.

**Cause.** `sendAsync` threw, outside the block that turns failures into replies.

**Fix.** Such an exception is a failed attempt like any other.

**Test.** In `clients/conformance/particular.test.ts`: "an event is stored though the application's executor refuses a task".

**Cost.** None.
