# A storm on a cold process drops viewers (open)

**Found by** a model [measuring the port](../port-costs.md). With TLS on a slow machine, up to 3,019 viewers of a storm outlasted their 10 s and were closed. They lose nothing, and connect again.

**Cause.** Code that is not yet compiled takes up new sockets more slowly than they come, and a socket has 10 s to start and 10 s for its first request.

**Not tried.** A longer wait would hold sockets whose clients have given up. Warming the code up before `/readyz` would lengthen every restart.

**Test.** `StormTest.noViewerOfAStormIsDroppedByAProcessThatIsSlowToStartEach`, which is marked, and runs only with `-DknownBugs=fail`. It makes each start take 20 ms in place of being cold, and 375 of 750 viewers were dropped.
