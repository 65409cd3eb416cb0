# `publish_all` timed events out before it had sent them

**Found by** a model that was testing the libraries on real processes.

**How it showed.** A generator gave 1,400 rows in 70 s, and none was stored.

**Cause.** An event's time began when it was read, but it was sent only once its group held 4 MiB.

**Fix.** Its time begins when its group is handed over. A group also shares one deadline, which a token's rate limit could outlast. So groups start at 256 events, and double only while each takes under an eighth of the timeout.

**Test.** `test_publish_all_stores_what_a_slow_generator_gives`.

**Cost.** Up to six more round trips for a long list.
