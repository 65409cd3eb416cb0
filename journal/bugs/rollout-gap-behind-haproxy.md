# A viewer got 503 as a rollout moved from one gateway to the next

**Found by** `rollout.test.ts`, which failed by chance on a busy machine.

**How it showed.** A viewer who arrived just as the second of two gateways began to stop was refused several times.

**Cause.** An orchestrator can see that the first is ready before HAProxy does. HAProxy then has only the stopping one to try, and cannot wait between tries.

**Fix.** A gateway serves for half a second after SIGTERM, and only then drains. HAProxy checks a server that is down every 20 ms. Replicas need no such wait: a region that can restart one at a time has a third that is ready.

**Test.** `rollout-gap.test.ts`. It used to play both gateways, so no change to a real one could have met it. It now stops a real one.

**Set aside.** More retries in HAProxy, which would multiply a storm. Delaying viewers while one server is left, which only moves the gap.

**Cost.** Each gateway takes half a second longer to stop. A proxy that checks less often than that still has a gap.
