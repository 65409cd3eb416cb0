# On Cloudflare's runtime, a publisher that requests share fails or jams

**Still open.** Found by a model testing faults that users of similar systems have reported.

**How it shows.** With ten requests at a time on one topic, nearly all get 500. After one request leaves its publish behind, that topic never moves again.

**Cause.** workerd ties each `fetch` and timer to the request that began it. It cancels a request that waits with none of its own as hung, which is what its log says here: the event is queued behind another request's. And it drops a request's `fetch` and timers once that has answered, so the publisher's attempt neither ends nor times out.

**Options.** Neither was built.

- Keep a separate queue for each request. Telling requests apart rests on which objects throw when another touches them, which is not documented, and a topic would silently lose the order of calls.
- Have each waiting caller keep a timer, send its own events, and take over attempts and token fetches that were dropped. That rewrites the publisher's scheduling for every runtime.

**Meanwhile,** make a `Publisher` for each request.

**Test.** "goes on when the runtime drops the request and timers of an earlier caller" in `publisher.test.ts`, marked as expected to fail.
