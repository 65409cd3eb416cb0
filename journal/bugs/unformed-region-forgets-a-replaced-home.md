# A region that had yet to form forgot a replaced home

**Found by** seed 1717 of `faults`, at c3354949: "within an epoch, a committed entry is never replaced".

**How it showed.** Virginia was replaced with the old ids. Only Lisbon found the new home, and Lisbon was on empty folders, waiting to form. Its replicas were then killed and started, with their disks whole. The new Virginia lost every disk. Nobody now knew of the order, so the old machines were not fenced. Two of them had the new config file, and refilled the new ones. Two machines for each id then committed different entries in one epoch.

**Cause.** A suspect folder drops the replaced tenures as it opens, since it may be a drill's. An empty folder stays suspect until its region forms, so it dropped them at every start, though it had learnt them all in this cluster.

**Wrong guesses.** The world looked to be outside the fault model, since two homes lost all their disks. A guard in the harness against giving emptied old machines the new file changed nothing. A trace of each replica's memory showed that the record was lost at a plain restart.

**Fix.** A folder that holds no home lane, and was not opened as a copy, keeps its replaced tenures.

**A seed that this redrew.** In seed 45 of `files`, a new machine was then restored from an old one's backup whose identity files were damaged, and rightly refused it. The harness emptied such a folder only if the damage had been done on that same machine. It now does so for an inherited backup too, once the faults have ended.

**Left.** A restored folder forgot in the same way until its home recovered. [One rule](restored-region-forgets-a-fence.md) now covers both. If every disk that knew is lost, nothing can fence the old machines, as [the guide](../../docs/guides/lost-home.md#what-is-not-promised) says.

**Tests.** `ReplacedHomeTest.aRegionThatHasYetToFormRemembersThroughARestart` and `norDoesOneWhoseOwnRegionNeverFormedInIt`. The second has a mutant.
