# A leave just after a reconnect was lost

**Found by** a model trying faults that users of similar systems have reported. The member stayed listed for 29 s.

**Cause.** The client waits up to 5 s before it joins again. A `leave` in that time named no tab, and its connection was in no room. A leave with no socket was dropped too.

**Fix.** `leave` takes the tab's `id`, and then ends its earlier connections. The client sends it on the next socket if it has none, and before it closes with a room that it has yet to join again. A client that closes with no socket still stays for 30 s, as any broken connection does.

**Tests.** Three in `clients/typescript/test/presence.test.ts`, and `TabVersionsTest.aLeaveNeedsNoJoinOnTheNewConnection`.

**Cost.** An optional field in `leave`, which 0.6.0 ignores.
