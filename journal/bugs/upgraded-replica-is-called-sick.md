# On oversold hosts, the first upgraded replica is called sick

**Found by** a model, as a tester of the guides.

**How it showed.** Every host withheld 40% of its time. The first replica to leave 0.7.0 was sick for as long as its neighbours stayed on it, and after one stall it could stay unready.

**Cause.** 0.7.0 does not say what its host withholds, and that was read as nothing. So the neighbours seemed to be on far better hosts.

**Fix.** A figure that is not told is unknown. It sets no standard, and blames nobody. Stolen time would have repeated the mistake beside 0.8.0, so it travels as a figure of its own, and is held only against the same figure.

**Cost.** While three quarters of its neighbours run 0.7.0, a starved replica is found only by how long its work waits, as that release finds it.

**Test.** `HostJudgeTest#butNotAmongNeighboursThatWaitAsLongAndDoNotTellTheirHosts`, which was marked, and `#stolenTimeIsHeldOnlyAgainstNeighboursThatTellOfFarLess`.
