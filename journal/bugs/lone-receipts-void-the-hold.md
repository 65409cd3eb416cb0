# A machine that ran apart ended its region's hold

**Found by** a model reading the rules for strays, and then shown in the simulator.

**How it showed.** One of three machines ran with a config file that listed only itself. The other two were heard by another home, but received nothing from it. That home expired what only the lone machine had, and their viewer was reset.

**Cause.** A home counts the receipts of a split region's majority. The lone machine called itself one, and no majority outranks another.

**Fix.** A machine that has had [the roll call](stray-before-it-meets-a-neighbour.md) no longer calls itself a majority. The other side is then the one that is fed and counted.

**What is left.** Until a neighbour reaches it, it still counts. So does any lone replica while the rest of its region is unheard, as one side of a split.

**Test.** `StrayTest#norDoesWhatItReceivesEndItsRegionsHold`.

**Cost.** None beyond the roll call's.

## When the home hears nobody else

**How it showed.** The same machine, after its roll call, while the sound replicas and the other home could not hear each other at all. Their viewer was reset with `EXPIRED`, 35 s into a `max_hold` of 30 minutes. Release 0.7.0 does this too.

**Cause.** With no rival's report, the home takes any side for the one that is fed.

**Fix.** A machine that has had the roll call reports no position past 1 (`Intake.shownMark`). Its epoch still counts as evidence of a rollback.

**Test.** `StrayTest#evenIfTheHomeHearsNoneOfTheSoundReplicas`.

## An ordinary minority

**How it showed.** One sound replica of three does the same, if the other two are cut off from it and from the home: `lone-minority-ends-the-hold`. Nobody can tell that from the death of the two.

**Fix.** No minority's position counts. That had been the rule only where some column keeps none of a home's lanes, and the code that worked this out is gone. The minority is still fed, and serves its own viewers.

**Cost.** While a region has no majority, every home keeps its events for up to `max_hold` longer, as if that region were cut off. A region of two has none while either replica is down.

**Test.** Two in `HoldEvidenceTest`. The second shows that such a hold ends.

**A test that it broke.** `ColumnFaultTest` lost one column of a region of 16, and required that the other column's lanes went on expiring. The 8 that are left are no majority, and a home cannot tell that from an even split whose other half has viewers. The promise is that those are not reset, and expiry on time is promised only while every region is healthy. So that requirement is now played in a region of 17, and the region of 16 must hold. Both keep every other check.

**Taken back.** A model that tested this fix on real processes showed two worse faults, which 0.8.0 does not have. With one of a region's two replicas dead, the hold filled the disk of a sound third region, which then refused its own publishes. And that hold began again after each `max_hold`, five times in one run, probably because the survivor still counts as present in `Retention`. So the fix and its tests are reverted, and `lone-minority-ends-the-hold` is open again. A next try must end such a hold once, and let a full disk end it.
