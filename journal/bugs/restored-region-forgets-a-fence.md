# A restored region forgot a replaced home at every restart

**Found by** reading, while [the same bug in an unformed region](unformed-region-forgets-a-replaced-home.md) was fixed.

**How it showed.** A region was restored, and its recovery waited for a third replica. Meanwhile another home was replaced, and the two running replicas found the new one. They restarted while that was down. Nobody then knew of the order, so the old machines were not fenced, and acknowledged publishes.

**Cause.** A suspect folder drops the replaced tenures as it opens, since it may be a drill's. It stays suspect until its home recovers, so it also dropped what it had learnt since.

**Fix.** The file `fence` says whether the folder was suspect when it was written. A folder forgets only when it opens as a copy, or holds a suspect lane beside a file that says it was not. The earlier fix for unformed regions kept the replaced tenures, but still dropped the heirs. Both are now kept.

**A wrong step.** The first version left out "holds a lane". A region whose logs had all been deleted then forgot, where the earlier fix had it remember.

Opening the disk removes the signs of a copy, so the file must record them first. Writing it just after the disk had opened was not enough. A model that tested on real processes killed a restored backup of a replaced home 50 ms after its mark went. Every later start was fenced, and the home stayed down until it was marked again. The disk now calls back before it removes the signs.

**Rejected.** Tying the file to the lane's incarnation, which is drawn afresh when a folder becomes suspect. A reboot draws it afresh too, so a power cut would still forget.

**Left.**

- The restore itself still drops the record, since the backup may be a drill's. So does damage that makes a lane suspect while its replica is down. Any peer that knows, or the new home, gives it back. If every other region is restored while the new home is down, nothing fences the old machines until that returns. [The guide](../../docs/guides/lost-home.md#what-is-not-promised) says so.
- A drill's folder is believed if it was still suspect in the drill, and then comes back by blocks with no mark. Drills' folders are outside the fault model.
- If that first write fails, and the process ends before a later one works, the folder must be marked again.

**Tests.** In `ReplacedHomeTest`: `soDoesARestoredOneThatHasYetToRecover`, `alsoThroughAPowerCut`, `soDoesOneThatHasJustLostItsLogs`, `norDoesOneThatWentBackByBlocks` and `evenIfItsFirstProcessIsKilledAsItStarts`, with five mutants.
