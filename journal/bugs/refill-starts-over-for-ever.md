# A replica that needed a snapshot started over every 15 s

**Found by** a model that was testing the core on real processes.

**How it showed.** With 22 MB of kept values, a feed of 5 Mbit/s and a network of 16, an empty replica took 10 snapshots in 150 s, and was still behind.

**Cause.** A snapshot starts at the sender's oldest entry, and a trim takes 15 s of the log at once. Each failure began the next try just after a trim, so it failed at the same point.

**Fix.** A copy that reads expired entries takes the hold that a client's replay has: up to 135 s, and not on a disk that is half full.

**Test.** `SlowRefillTest`.

**Cost.** Expired entries stay on the sender for 30 s or more after such a copy, within the five minutes that are promised. On a disk that is over half full, the loop can still happen, by our reading.
