# Old machines that nothing can tell

**Open in part.** Its name is `unfenced-home-serves-on`.

**Found by** reading. It had three cases, and in each the old machines acknowledge publishes that are lost.

## A restore onto new machines, with no raised life

**Fixed** where the new machines have other addresses. They are [a second site](two-sites-share-a-life.md), so the former ones stop once a region hears the restored home at work. Release 0.8.0 did not stop them. `SharedLifeTest.aRestoreOntoNewMachinesStopsTheFormerOnes` shows it.

They still serve until the restored home works, and if the new machines have their names, which is `two-sites-share-their-names`. A reader, which is a model, proposed that a marked folder should refuse an unraised number. That would close both, and was not built:

- One marked replica beside a working majority must not need a new life, so the rule could only bar a home's recovery. The unmarked copies that recover today would pass it.
- A marked folder cannot tell new machines from its own. Every restore in place, and every cure for a rollback, would wait for a new file in two regions. Release 0.8.0 needs neither.

## A cluster of one region

No fix is possible. Take two histories. In one, the machines lose power and start again. In the other, a replacement is formed elsewhere meanwhile. The old machines have the same folders and the same file in both, and that file lists nobody else. They must serve in the first, so they serve in the second.

The new machines could be told to dial the old addresses. That needs a new setting, and fails at any cut between the sites. A lease from outside would need a second region.

`UnfencedHomeTest.theOldMachinesOfAnOnlyRegionAcknowledgeNothing` shows it, and is marked.

## Machines of 0.7.0

That release has no message that stops it, and serves with every other region cut off. Its peers refuse it, which it takes for such a cut.
