# A probe outlasted its flood

**Found by** a model that ran the doors against a model of a home.

**How it showed.** A home's disks slowed down during a flood. For 14 s after the flood, its doors refused most of a load that fitted.

**Cause.** Each raise of the base makes the next probe hold three times as long, and a hold is counted in answers. One raise had come while answers took 120 ms. They now took 1.1 s, so the probe held the window at 128 KiB for 17 s.

**Fix.** Long holds keep flooded doors from raising each other without end. So a door forgets its raises once it has, for a second, been offered under a quarter of what it was before the probe.

**Cost.** A flood that falls to a quarter and is still too much can raise the base once more before holds grow again.

**Test.** `SlowWindowTest#refusalsEndWithinSixSecondsOfAFloodInWhichTheDisksSlowedDown`.
