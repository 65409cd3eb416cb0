# A door that was flooded before its first answer took the home's rate for zero

**Found by** a model that ran the doors against a model of a home.

**How it showed.** A home whose answers took over 2 s stored 103 events in 10 s early in its first flood, and 1,480 later.

**Cause.** A probe learns no rate, since it stores less on purpose. This overload began before any answer, so the rate was zero, and the answers to the first 2.5 MiB all came during the probe. The window then grew from its floor.

**Fix.** A probe that began with no rate takes that of its best round.

**Cost.** None measured. If that round was lucky, the first window after the probe is too large, until the next rounds lower the rate.

**Test.** `SlowWindowTest#aSlowHomeStoresWhatItCanFiveSecondsIntoItsFirstFlood`.
