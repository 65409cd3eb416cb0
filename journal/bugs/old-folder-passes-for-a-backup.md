# An old machine passed for a restored backup

**Found by** reading what [the fix for an old config file](old-file-undoes-a-fence.md) left.

**How it showed.** The new home's names were pointed back at the old machines. Those had been suspended for long, or had recovered in a new epoch. They were taken back, started a tenure of their own, and acknowledged publishes that the new home never got.

**Cause.** A suspect folder, or one in another epoch, counted as a restore.

| Option | Outcome |
|---|---|
| Take back only a folder that was opened as a copy | It was tried. One disk of the new home that goes back, unmarked, to before the order then stays fenced, and its home can wait for it |
| Take a suspect folder back, and let only a copy lead | Not enough alone. The old machines would no longer say that they are fenced, to gateways or operators |
| The same, but only while a neighbour holds a later tenure | Chosen. A reverted disk has such a neighbour, and a whole old home has none |
| Drop such a folder's lanes at once | Rejected. It may be the only backup, and merely unmarked |

Another epoch is no longer a sign of anything. Such a folder would never give way, so taking it back could only let it lead.

**A wrong guess.** We feared that an empty neighbour would copy the old history, and then pass for a backup. A rule against that changed nothing, since no replica copies across a recovery that it had no part in. It was taken out.

**Another.** The bar on leading at first went by the first lane. Once that had given way, the other lanes could lead with the old history. It now goes by each lane's own tenure.

**The price.** A restored backup that works, and is taken for the home by a region that missed the order, before it hears of that order, must be marked again.

**Tests.** In `ReplacedHomeTest`: `soDoOldFoldersThatHaveBegunANewEpoch`, which was marked, `andThoseThatAreStillSuspect`, `oneDiskOfTheNewHomeThatGoesBackToBeforeTheOrderJoinsAgain` and `suspectOldFoldersThatAreLetInBesideANewMachineNeverLead`. The last three have mutants. None runs on real processes.
