# On Cloudflare's runtime, a publisher that requests share failed or jammed

**Found by** a model testing faults that users of similar systems have reported.

**How it showed.** With ten requests at a time on one topic, nearly all got 500. After one request left its publish behind, that topic never moved again.

**Cause.** workerd ties each `fetch` and timer to the request that began it. It cancels a request that waits with none of its own as hung: its event was queued behind another request's. And it drops a request's `fetch` and timers once that has answered, so the publisher's attempt neither ended nor timed out.

**Fix.** There alone, callers take turns (`turns.ts`). Each keeps a timer while it waits, and gets its answers from that. One at a time sends a topic's waiting events, whoever published them. If its timer has not run for a second, the next sends them again under the same keys, as events in doubt. So a caller that was only slow does no harm.

**Options passed over.**

- A separate queue for each request: a topic would silently lose the order of calls.
- Each caller sends all earlier events with its own, and never waits. But one could then be told that its event is not stored, while another stores it.

**Wrong guesses.** A model attacking the fix found two. A dropped event closed its topic for the longest that any attempt can last, 67 s; each attempt now says when it ends. And `flush` waited for later requests' events too, so under steady traffic it never ended.

**Tests.** `publisher-turns.test.ts`.

**Cost.** On workerd: up to 5 ms for each turn, and a second after a dropped request, or up to 14 s if its event has timed out. Requests share a batch only within a topic, and the `token` function is called for each that sends.
