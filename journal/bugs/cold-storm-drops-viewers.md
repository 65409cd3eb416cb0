# A storm on a cold process drops viewers

**Found by** a model [measuring the port](../port-costs.md). With TLS on a slow machine, up to 3,019 viewers of a storm outlasted their 10 s and were closed. They lose nothing, and connect again.

**Cause.** Code that is not yet compiled takes up new sockets more slowly than they come, and a socket has 10 s to start and 10 s for its first request.

**Fix.** A socket whose client is still there waits to start for as long as it takes. Its 10 s do not run out while its bytes wait for a busy thread. [WebSockets that can be told](../finishing-a-viewer-first.md) are sent elsewhere before any handshake.

**What is left.** A page gives up by itself after 10 s, and [the code is still cold](../cold-code.md).

**Test.** `StormTest.noViewerOfAStormIsDroppedByAProcessThatIsSlowToStartEach` makes each start take 20 ms. Before the fix, 375 of its 750 viewers were dropped.
