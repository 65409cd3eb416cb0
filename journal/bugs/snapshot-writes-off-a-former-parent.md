# A snapshot wrote off a former parent, whose last bytes then came twice

**Found by** CI's simulator: `lasting` seed 61. A piece reached a region twice with no failure to explain it. The puller dropped the second copy.

**How it showed.** A puller that was catching up changed parent. The old one set its fence ten entries ahead. The new one had trimmed the puller's next entry, and answered that it needed a snapshot. The puller then ended both subscriptions, and requested the 7 kB that the old parent still had in flight.

**Cause.** Starting a snapshot released what every subscription owed, though a former parent is heard and is still sending.

**Fix.** A former parent that has accepted goes on to its fence during a snapshot of the same history. If it too refuses meanwhile, only its subscription ends, and the snapshot goes on.

**Test.** The seed, which CI runs. It has no scenario or mutant of its own.
