# One folder from a drill fenced a sound home

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** The guide to a lost home was practised in isolation, on a backup of Sydney. One real replica of Sydney later started on the drill's volume. The real Lisbon was fenced on all three replicas, for good.

**Cause.** That folder had recovered in the drill, so it was not doubted. Every replica took its list of replaced tenures, which only grew.

**Fix.** [A stated life](../a-stated-life.md). A folder records only its own life. What its copy of another home's log says is told to nobody unless its config file agrees.

**Test.** `NewLifeTest#aFolderFromADrillFencesNobody`, which plays the drill in a second world.
