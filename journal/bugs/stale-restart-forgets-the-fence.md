# A region that restarted on the old file no longer fenced

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** The only other region restarted on the file from before a replacement, and went on working with the new home. The old machines returned and were refused, but not stopped. They acknowledged 10 of 10 publishes, which were lost. Release 0.8.0 lost none.

**Cause.** A number counted only if the replica's own file had it.

**Fix.** The copy of the log and a listed caller that knows the number also make two sources.

**The rest,** which was `stale-restart-forgets-the-fence`. While the new home was down, or had ids that the old file lacks, the log was the only source, and the old machines served on. Each folder now records the lives that it has both known and seen at work. A number that most of a region's folders record is known.

| Option | Verdict |
|---|---|
| Believe one folder, as 0.8.0 did | A drill's folder stops a sound home |
| Believe one that can prove that it is current | A reboot forgets, which 0.8.0 did not |
| Believe two folders | Two of five are a minority, which the fault model lets go wrong |
| Believe the log once the old home has been silent for 10 s | A guess. A drill's folder and an outage stop a sound home |
| Refuse to start on the old file | A region that is down fences nobody |
| Most folders, each at the addresses where it saw the life, and none a copy | Chosen |

**Cost.** A replica asks one more neighbour every 2 s, so by reading a region of 40 that restarts all at once needs up to 40 s. Meanwhile its logs make it refuse the old machines. A region whose folders were mostly copied as well still forgets. One that runs mostly on a drill's disks, unmarked and under the drill's addresses, fences the real home. That is outside the fault model.

**Tests.** `ReplacedHomeTest.oneThatRestartsOnThatFileStillFencesThemWhileTheNewHomeCallsIt` and `andWhileTheNewHomeIsDown`. `NewLifeTest.norDoTwoInARegionOfFive` and the tests beside it have the drills.
