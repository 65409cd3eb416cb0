# A slow page was closed as dead when its user opened another tab

**Found by** a model testing the fixes to presence and limits, which had caused it. A page that read 120 KB at 64 kbit/s behind a proxy was closed with 1013, and lost some topics to the other tab.

**Cause.** Its ping waited in the kernel's and the proxy's buffers for over 4 s. The port saw a backlog only if its own wire was blocked.

**Fix.** A WebSocket also gets the time that a link of 50 kbit/s would need for what it was lately sent, up to 60 s.

**Test.** `MembersTest.oneWhosePingWaitsBehindEventsInABufferKeepsItsTopics`.

**Cost.** A dead socket of a busy page keeps its topics for up to 64 s. Each frame takes a little arithmetic, which was not timed.
