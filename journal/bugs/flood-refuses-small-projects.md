# Where commits were slow, a flood got small projects refused

**Found by** a model that ran a door against a model of a home.

**How it showed.** With commits of 300 ms, 199 arrays of small projects were refused in 23 s of another project's flood, though they asked for two thirds of the capacity.

**Cause.** Light projects could have only 64 KiB inside a full window. At that commit time they needed over 200 KiB, so they waited for the flood's bytes and for probes.

**Fix.** While light projects ask for less than is stored in all, they may have a whole window inside.

**Tried first.** The window without its floor left 15 refusals, all while the queue from the flood's first second drained.

**Cost.** Up to twice the window can be inside for a moment. The flood then waits until the total fits.

**Test.** `SlowWindowTest#onlyTheFloodIsRefusedThoughCommitsAreSlow`.
