# Testing the stated life

The simulator passed the first fence while twelve scripts broke it on real processes. Its worlds had no drill, no abandoned replacement and no moved folder, and its judges had grown an excuse for each failure that they did meet. This entry says what became of those when the fence was [rebuilt](a-stated-life.md).

## Excuses

| It was | Now |
|---|---|
| `Nemesis.emptyIfStranded` emptied a restored home that stayed fenced | Gone |
| `Nemesis.emptyRefusedBackups` emptied a new machine that refused a damaged backup | Gone. A machine that is restored from a damaged one's backups counts as damaged, like that one |
| `isMissingFromFiles` let a sound home stand aside | Gone |
| Any replica could be fenced beside one that had been restored | Gone. Only one that the script gave a wrong file, an unmarked folder of an earlier life, or damage may be. An empty one may also stop while it records a new number |
| `Homecomings.isForgotten` switched off old machines that no disk remembered | Gone. Each must be fenced in the end, if its file lists any region's present machines |
| No replaced home was lost again before another region had found it | Gone |
| `LostBranches` emptied a fenced folder | `Homecomings` marks or empties it, as the guide says |
| A viewer that moves to an old machine which is not yet fenced may go back | It stays. The guide's first step moves the viewers, and its first exception is this |
| What an old machine pulls is not its region's copy, and its datagrams may pass for a restart of the new one | It stays. That concerns second copies, and only until the receiver refuses the old life |

The worlds take two more steps of the guide when the faults end. A replica that still hears the old home, and so refuses the file, is restarted. If no region is left to confirm a raised life, the order is given with `--unconfirmed`.

One check is new: a region that knows of a life passes no publish to an earlier one. It first asked that of each replica, which is more than the promise, and seed 9800555 broke it. A replica that had just learnt passed a publish through a neighbour that did not yet, and the old home stored it just before it was fenced. The check now waits until all of a region's running replicas know.

## Faults that earlier entries had left open

| Fault | Now |
|---|---|
| A replacement that was given up is shunned, but not stopped | It never forms. With `--unconfirmed` it [stops](bugs/unconfirmed-home-serves-on.md) |
| A restore or damage erases a region's record of replaced homes, so nothing fences the old machines | `ReplacedHomeTest#aRegionStillKnowsWhateverBefallsItsFoldersWhileTheNewHomeIsDown` |
| Nothing fences a home that every region has forgotten | `ReplacedHomeTest#soDoesOneThatNeverMetTheNewHome` |
| A restore onto new machines fences nobody | It does under a raised number: `RestoredLifeTest#aRestoreOntoNewMachinesFencesTheOldOnes` |
| A copy of an old folder at a new home's address is taken back | `RestoredLifeTest#anOldFolderThatIsNotMarkedStaysFencedOnANewMachine` |
| The newest home stops for a region with a stale file | `ReplacedHomeTest#oneThatWasFormedOutOfReachLosesNothingToAStaleFile` |
| A backup stays fenced if it first meets a region that missed the order | `RestoredLifeTest#evenIfItFirstMeetsARegionThatMissedTheOrder` |
| So it does if its disk refuses the first write | `RestoredLifeTest#evenIfItsDiskFailsItsFirstStart` |
| A drill's folder that comes back by blocks is believed | `NewLifeTest#aFolderFromADrillFencesNobody` |
| An old machine on an empty folder, or with no log, is not fenced | `ReplacedHomeTest#anOldMachineIsFencedOnAnEmptyFolderToo`, and `#andTheLossOfTheirLogs` |
| A cluster of one region, and old machines of 0.7.0 | [No design can fix them](a-stated-life.md#what-no-design-can-fix) |

## What the new worlds found

Seed 112 broke "no fenced folder commits again". Three milliseconds after it was fenced, an old replica stored entries that it had been copying from a neighbour. A hung disk and a slow index both failed to show that in a scenario. Tiny backlogs and slow fsyncs did: `ReplacedHomeTest#oneThatIsCatchingUpCommitsNoMore`.

Seed 9800239 was the script's fault. It marked a folder that was empty, where a real `touch` finds no `lanes`. So was seed 9822058. A volume that took another's image gave new files the birth numbers of old ones, and a power cut then dropped both copies of `life`.

## Scenarios that changed or went

| Under 0.8.0 | Now |
|---|---|
| A replaced home that was emptied formed again beside a region with a stale file | It waits for a region that has the file, or for `--unconfirmed` |
| One disk of the new home that went back to before the order joined again | It stays fenced until it is marked or emptied |
| A home that never stopped was replaced at once | Running replicas refuse the file until it stops |
| A late answer of a wiped machine, and a drill's list of replaced homes in a folder that never formed | Both went. No answer or folder names a tenure to end |

## Corrections to the simulator

- An old machine whose dials lead nowhere does not count as reaching a region.
- It dropped a datagram only if the receiver refused the sender. A real session ends when either side closes its link, so a region seemed to send pieces to a machine that it refused.
- Two listed machines have no link while a raised number has yet to reach them both. The judges of pullers and second copies now take that for a cut.

## The testers' scripts

Each had to raise the number, and [the patch](testing-the-stated-life.patch) has every changed step. No assertion changed. The control of `going-back` now restores with no replacement, and must be offered the way back and take it.
