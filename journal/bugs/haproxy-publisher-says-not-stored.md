# Behind HAProxy, the Java publisher said "not stored" of a stored event

**Found by** a model checking the code against the documents of what it depends on.

**How it showed.** With its own HTTP/2 client, and a home that lost its majority, events failed with `home_unreachable` and were stored.

**Cause.** That of [haproxy-refused-stream](haproxy-refused-stream.md). The JDK resent the request, and the publisher saw only the second answer.

**Fix.** Besides the proxy's file, the publisher counts how often the HTTP client reads a request's body. If it was more than once, a refusal leaves the events in doubt. Asking for HTTP/1.1 would have covered this one reason to resend; counting covers any, behind any proxy.

**Test.** `PublisherTest#aRefusalProvesNothingIfTheHttpClientSentTheRequestTwice`.

**Cost.** Behind a redirect, every refusal but a used `seq` is `outcome_unknown`.
