# Compression could cost a client its events

**Found by** models testing faults that users of similar systems have reported.

**How it showed.**

- Behind a proxy that hid the 101's `Sec-WebSocket-Extensions`, the first event of 2 KiB ended the socket. Chromium, Node, Python and Go met the same frame on each new one: 1 of 3 events after 77 sockets, and JavaScript's `onError` said nothing.
- A socket that kept its context between requests, as Safari 15.0 to 15.3 does, was closed with 1007 for ever.
- With Node's thread pool busy, `ws` inflated events up to 39 s late.

**Cause.** Every socket offered compression, whatever had become of the last. JavaScript counted toward event streams only the sockets that brought no frame, and explained only those that never connected.

**Fix.** A socket *breaks* if it ends in a protocol error, or within 10 s and with no reason from a replica. If it was compressed, the next is plain: Python and Go make no offer, and JavaScript adds `compress=0`. JavaScript reports the third break in a row. After three protocol errors in a row, each before its topics had caught up, it uses event streams, until its next look at sockets. In Node it declines, [unless that keeps it behind](node-was-wedged-by-a-frame-limit.md).

**A wrong guess.** At first any four breaks led to streams. A model testing the fix cut a connection four times, as a poor network does. Presence then waited for up to 47 s. Six tabs on HTTP/1.1 stayed on streams for good, since those held every connection, and the look at sockets began with a fetch. Plain cuts now count only toward declining compression, and that look needs no fetch. Sockets also stayed plain for as long as they broke, which is for ever behind a proxy that limits a frame's size. They now take turns.

**Options passed over.**

- Going by close codes alone. A browser says only `error` and 1006 of a frame that it cannot read, and a proxy that chokes on one just cuts the connection.
- Staying plain for good. A page that once lost its network would pay for that until it was closed.
- Passing `perMessageDeflate: false` to Node's socket. Other classes give that argument other meanings, and a subclass may drop it. So Node still gets compression from a server of 0.8.0.

**Tests.** Four cases in the conformance suite, which now also plays the JavaScript client as a page. `fallback.test.ts` has sockets that break though plain, and `compression.test.ts` holds all of Node's threads.

**Cost.** Node gets large events at their full size, as Java does, so the suite no longer expects few bytes of it. Deltas still apply. Behind such a proxy, each reconnect costs one more socket. Any early loss of a compressed socket makes the next one plain.
