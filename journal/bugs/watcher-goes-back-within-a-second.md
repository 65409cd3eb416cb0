# A watcher was sent a dead epoch's value

**Found by** the simulator's seeds 1007 and 1418.

**How it showed.** A watcher held a value of a home's new epoch, and moved to a replica that had yet to hear of that epoch. It was told that the topic was unused, as it had been in the old one.

**Cause.** A replica waits if a cursor's epoch has a later date than its own. Dates are whole seconds, and these two epochs had the same one, so the replica took its own for the newer.

**Fix.** A watch also waits when the dates are equal, until the replica is known to be current.

**Cost.** A watcher that holds the older of two such epochs gets its value about half a second later.

**What remains.** A new epoch whose date is earlier, by a wrong clock, still counts as the older.

**Test.** `WatchTest.anotherEpochOfTheSameSecondIsSentOnlyOnceTheReplicaIsKnownToBeCurrent`, and a mutant.
