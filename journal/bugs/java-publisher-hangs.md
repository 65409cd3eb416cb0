# A token supplier could hang the Java publisher

**Found by** a model testing faults that users of similar systems have reported.

**How it showed.** The supplier threw `NoClassDefFoundError` once, or never returned. No later future of the topic completed, and `close` hung.

**Cause.** It ran on the request's thread, with no time limit, and only `Exception` was caught.

**Fix.** It runs on a thread of its own, gets 10 s, and is then interrupted. Whatever it throws is `no_token`, which is retried. At most 1,000 calls may hang at once.

**Test.** `PublisherTest#outlivesATokenSupplierThatHangsOrThrowsAnError`.

**Cost.** A virtual thread for each request.
