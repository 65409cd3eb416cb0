# A viewer on a slow link was `live` and seconds behind

**Found by** the model that fixed [the slow watcher](slow-watcher-stays-live.md), in what that fix left.

**Cause.** The server took a value for delivered once it had begun to write it. The socket and the network can hold seconds of values.

**Fix.** Once a session has sent 8 KiB, it asks Linux how many bytes the peer has acknowledged. It does so at its next review, or as its socket drains. If some are outstanding, it notes how far it has written and since when the client has lacked the last of that (`InTransit`). While the oldest such note is over a second old, that time is added to the lag. It stops counting under half a second.

**Measured** on real processes, one run of each side by side. A topic had four values of 60 KB a second. Each raw watcher had its own capped link, with a queue of 150 KB. There were 99 samples over 40 s, after 20 s to settle.

| Link | 0.8.0: samples that were `live`, and the most that one was behind | With the fix | Changes of state, before and after |
|---|---|---|---|
| 120 kbit/s | 35, by 16.6 s | 0 | 7, 3 |
| 300 kbit/s | 0 | 0 | 15, 3 |
| 550 kbit/s | 36, by 2.9 s | 0 | 39, 3 |
| 4 Mbit/s, which keeps up | 99, by 62 ms | 99, by 73 ms | 1, 1 |

All were `live` again once the values stopped.

**Not chosen.** The kernel's own count of bytes sent, less those sent again, would need no counter in the wire. By reading, it also counts a packet that the host's queue refused, and a connection would then seem behind for good. The wire's count leaves out TLS's handshake, which errs the other way by a few KB.

**Cost.** One `getsockopt` for each 8 KiB that a connection is sent, and at most two a second unless its socket fills. It was not timed. 28 bytes for each connection.

**Left.** TCP speaks only for the next hop, so a proxy's buffers are unseen. A `lagging` also travels behind what is already on the link, so the client learns of a new delay only after that delay. Only the client can bound those, as the JavaScript one does. The first has a marked test, `proxy-hides-a-slow-link`.

**Tests.** `InTransitTest`, and its mutant. It replaces a marked test in `WatchTest`, whose client had no TCP to ask. Its first case is that test's link, and it requires that the watcher is never `live` and over a second behind, where that test asked for one `lagging`. `AcknowledgedBytesTest` compares the two counts on a real socket.
