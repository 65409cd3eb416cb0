# The shape of the client

**One callback for missed events, and it is required.** The product's promise is no silent gap, and an optional `reset` listener would make silence the default. `subscribe` refuses to start without `onReset`; `follow` handles resets itself.

**Snapshots: unsubscribe while loading.** The usual recipe buffers events during the load, which needs a bound and a fate when it is full. The replica's log already is that buffer, so `follow` learns the latest cursor, unsubscribes, loads, and subscribes again. It costs one more round trip, and needs no HTTP retry logic.

A wrong first guess was to subscribe from the snapshot's own `seq`, since a cursor ahead of a replica just waits. With an outbox the snapshot is often ahead of the *home*, and such a cursor is reset: a stalled relay would have had every viewer reloading in a loop. It now subscribes from the lower of the two numbers, and skips what the snapshot holds.

**Silence is measured on the steady clock.** A visible page asks for a ping every 2 s and leaves after 4 s. A ping each second would double the idle frames of 2 million pages. A hidden tab changes its heartbeat with a frame, since reconnecting on each switch of tabs would cost a handshake. Its timers may run once a minute, so frames renew its token.

**Slow or dead?** A browser shows no progress within a frame. Doubling the limit after each timeout was the first plan, but a 250 KiB event at 48 kbit/s would then be sent five times. So the replica announces large frames, and doubling is the fallback.

**Sharing a topic: go back for the latecomer.** A connection has one stream of a topic. A subscriber that is behind could read `/v1/history` and merge, or open a second socket; both add a seam. Instead the stream starts again from the lowest cursor, and each subscriber takes the frames that follow its own. The others wait for that replay.

**The served copy is committed.** Building the server must take only a JDK and Maven. A Maven plugin that downloads Node would slow each first build and tie it to another download site; writing the client as plain JavaScript would give up declared types. So `client.js` is generated, and a unit test fails when it is stale.

## Speed

`npm run bench`, old and new alternately, three runs each, on an otherwise idle 32-core AMD EPYC virtual machine. The figures are medians of the runs, with their range. The change is commit 1ee49a1.

The client was already level with a bare socket and `JSON.parse` at each size, so it was left alone. Profiles showed three places that went over an event's text once more than needed:

| Change | Events/s before | After | Verdict |
|---|---|---|---|
| `event.json` slices to the end when `data` is the last member, 64 KiB | 1,085 (1,049–1,088) | 1,508 (1,363–1,779) | It now costs nothing over the parse. |
| The same, 64 B | 248k (246–266) | 175k (173–261) | No gain, perhaps a loss. The bare socket also fell in those runs, from 352k to 264k. |
| Java: reuse field names when validating, and find lone surrogates without decoding, 400 B | 99k (69–131) | 125k (122–128) | Inside the old range. |
| The same, 64 KiB | 1,779 (1,751–1,963) | 2,012 (1,843–2,256) | A small gain. |
| TypeScript: count UTF-8 bytes in one reused buffer, 400 B | 56k (52–58) | 64k (54–67) | A small gain at best. |
| The same, 64 KiB | 1,063 (922–1,088) | 1,021 (929–1,138) | None: the cost was the encoding, not the allocation. |

Later, the TypeScript publisher was still the slowest library at 64 KiB. Encoding a large event once, in place of counting, joining and encoding it, took its CPU from 1,330 µs an event (1,251 to 1,420) to 986 (900 to 1,077): six alternating rounds each, on a shared machine. At 64 B the two were within noise. Three fifths of what is left is `JSON.stringify` of the caller's data.

**Whatever a board cannot vouch for, it reloads.** A failed load, a handler that threw and a refusal each used to leave a wrong board `live`, or end it for good. They now share one path: leave the subscription, say so, wait a random time, and load. A load that was given up is the odd case. It shows its snapshot by itself, so if it finishes after all, it may have replaced a newer one, and that too is a reason to load.

**A user is a token's `sub`** (since replaced: see [earning `live`](earning-live.md))**.** Making a new client whenever `token` changes would blank the board at each renewal, and an inline function changes with every render. So `useLantern` fetches the token and compares `sub`. A function that had been stable is asked at once. One that never is gets asked less and less often, or a busy board would fetch a token for each event.
