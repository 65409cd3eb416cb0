# Damage in an expired entry made a home drop a whole lane

**Found by** a model that was reading for [the flawed copies' mistake](flawed-copies-dropped-together.md). The simulator then showed it.

**How it showed.** One bit of an expired entry was spoilt in a home of one, or alike on three voters, as when one backup is restored to all. After a restart the home dropped the lane with its unexpired events, and began a new epoch.

**Cause.** A restart applies recent entries again, to find their keys. `Lane.doWithout` dropped a lane with an unapplied hole once any replica had trimmed that hole. Another region's copy cannot refill a home.

**Fix.** A voter drops the lane only for a neighbour whose copy is whole, and has all that its own had. Otherwise it passes over the damage, if that has expired and a checkpoint covers it.

**Test.** `SharedFlawTest.anOnlyVoterPassesOverExpiredDamageThatAnotherRegionHasTrimmed`, and the one after it.

**Cost.** If no checkpoint covers the damage and nobody can mend it, the home keeps the lane and stays unready, as a cluster of one does.
