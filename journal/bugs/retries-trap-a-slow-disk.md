# With slow fsyncs an overload does not end (open)

**Found by** a model testing the fixes for [overloads](known-overload.md). 0.4.0 has it too.

**How it shows.** Three replicas whose fsyncs take 100 ms store 100 events of 50 kB a second. After a spike of 4 s they store 26 a second of the same load, for all of the 40 s that were watched. Retries are not needed, but lower the load at which it sticks.

**Likely cause,** from reading. An overloaded door allows the rate times the quickest answer and 80 ms. With slow fsyncs the usual answer takes longer than that with no queue at all, so the window shrinks to its least. Its refusals then keep the overload going.

**Tried.** Counting hosts as slow from a mean of 150 ms, in place of 400, changed little: 119 refusals in the test, against 122.

**Test.** `SlowDiskOverloadTest`, which is marked. It tells the door of an overload in place of a spike.
