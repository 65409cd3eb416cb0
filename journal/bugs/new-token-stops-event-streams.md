# Where WebSockets are blocked, a limit stopped subscriptions that were live

**Found by** a model that used the client in Chromium.

**How it showed.** After a new token with fewer `topics`, or the refusal of a further topic, subscriptions that had been `live` said `catching_up` or `connecting`. Over a WebSocket they go on.

**Causes.** A stream takes a new token only by opening again. Tests on a real replica showed three faults in that:

1. The replica took the stream's topics for new ones, and held them to the new limit.
2. A topic that was waiting for room took a place while the others were opening again.
3. A refused stream's connection [closes unannounced](ended-stream-closes-unannounced.md). Node sent the next stream's request on it, and that one failure ended all of the client's streams.

**Fix.** For 15 s a process lets a user take up the topics of a stream that has ended, while they hold fewer subscriptions than before (`ResumableTopics`). The client asks for no new topic until the old ones are back. It repeats a stream's request twice if that gets no response at all.

| Other fixes for the first cause | Why not |
|---|---|
| Keep the old streams under the old token | It only delays the refusal until that token expires, and keeps rights that the new token lacks |
| Show the earlier token as proof, even once it has expired | Nobody's limit could ever be lowered |
| A signed ticket for the stream's topics | It would work across processes. But a cluster whose tokens have public keys shares no secret to sign it with |

**What is left.** A load balancer may give the new stream to another process. That one counts by itself, as it would for a WebSocket that reconnects. The client asks again for 10 s, and then keeps as many topics as the limit allows. The same happens if over 4,096 topics of other streams end on that process in between.

**Tests.** `stream-limits.test.ts`, where four of five fail on the earlier code, and `ResumableTopicsTest`.
