# Damage was never repaired from a region 200 ms away

**Found by** a model checking clients' records against the promises.

**How it showed.** The only sound copy of a damaged segment was 200 ms away, or behind a link of 3 Mbit/s. Replays across the damage got 429 for good, and the failed tries took 17 MB a minute.

**Cause.** An answer is one frame of up to 1 MiB, and the asker waited a fixed 2 s for it. It then dialled again, and TCP started slowly again. It also repeated its request every round trip, which queued further copies behind the first.

**Fix.** Once a donor has shown life, the limit is 2 s and ten round trips, and any bytes of the first answer for a position restart it. A request is repeated only once it has been answered. Later answers for the same position earn no more time, so a donor whose entries do not help is still left.

**Cost.** A far donor that dies in the middle of a repair is waited for ten round trips longer.

**Wrong guess.** Giving every dial that much time slowed the search past a region that is cut off, which `DamageTest` caught.

**Test.** `RefillFromAfarTest#damageIsRepairedOverALinkThatTakesSecondsForAMegabyte`.
