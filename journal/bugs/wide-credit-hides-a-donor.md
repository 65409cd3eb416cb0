# A wide credit made a donor look silent, and a refill started over

**Found by** `SlowRefillTest`, before any release had it.

**How it showed.** An empty replica behind a link of 300 kB/s took a second snapshot, and never became level.

**Cause.** A copy's credit had grown from 1 MiB to 4 for homes with one or two lanes. That is 14 s of such a link, and all else that the donor sends waits behind it. The log showed the donor going silent again and again, and a trim overtook the copy. With 1 MiB and no other change, the test passed.

**Fix.** `CopyWindow` starts each copy at 1 MiB. It widens only to what the copy has taken in about the last half second, up to the same 4 MiB. Going back to 1 MiB would be simpler, but would hold a lane to 10 MB/s between hosts that take 100 ms to answer. That figure is arithmetic, and the gain of 4 MiB has not been measured.

**Tests.** `SlowRefillTest`, `CopyWindowTest` and a mutant.
