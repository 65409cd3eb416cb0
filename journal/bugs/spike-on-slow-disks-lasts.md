# On slow disks, a spike leaves most of the usual load refused

**Found by** a model testing the fix for [retries-trap-a-slow-disk](retries-trap-a-slow-disk.md).

**How it showed.** Three replicas whose fsyncs take 220 ms stored 100 events of 50 kB a second. After a spike of 3 s they refused up to 80% of that load, once for 96 s. Nobody retried.

**Cause.** An overloaded door allowed its rate times at most 550 ms. Answers took 560 ms whatever was in flight, so the window shrank a little each round, and its refusals kept the overload going.

**Fix.** [A window whose base is measured and has no cap](../a-window-for-any-commit-time.md).

**Tests.** `SpikeTest`, `StabilityTest`, `scripts/simulate FIRST COUNT spike`, and `slow-disks.test.ts` on real processes.
