# An abandoned replacement took other regions' publishes

**Found by** reading what [standing aside](unheard-home-is-not-fenced.md) left.

**How it showed.** The listed home was down, and a replacement that had been given up called in with the same ids. It took the session of datagrams, and the region passed it publishes, which were lost. We had thought that this lasted for seconds. It had no end in two cases: if the region had only been told of the right home, and if the way led through a region that knew of neither. Simulated, 825 to 1,000 of 1,000 publishes were acknowledged. The first case also showed on real processes of 8405e460.

**Why no seed had shown it.** The simulator sent datagrams only to listed addresses. `Wires.answersCallers` now lets a session follow its caller.

| Option | Outcome |
|---|---|
| Each replica believes only the tenure that it found itself | A region that is cut from the home would refuse it for good, once that had been restored or formed again |
| Also believe the tenure of its own copy | The abandoned home can feed that copy, and some replicas keep none |
| Compare the addresses in the two config files | An abandoned machine may be given the new file too |
| Replicas tell each other what they have found, from a home's first order on | Chosen, as heirs. It replaces `foundTenure` and a second map of ordered tenures |
| Judge only links | A tunnel can pass through a third region, and a link that was opened before the home formed names no tenure. So a tunnel's credentials name it too |

**Also changed.** A region that has only been told of an heir now has the abandoned home stand aside, unless its own file is stale. So does one whose caller looks restored. A home no longer has 5 s from its forming to be dialled, but 3 s from being told: one seed in 150 had a replica restart just after forming, and stand aside before the dial came.

**What stays.** A home that is ordered while every other region is away names no predecessor. If a region then returns with a stale file that lists an earlier ordered home, the newest one stands aside until that file is put right. It sees just what an abandoned one sees. Two of about 350 random worlds with a replaced home met that, and the judge fails such a world. We weighed these ways to tell the two apart:

| Evidence | Why not |
|---|---|
| The epochs' dates | A fast clock would then let an abandoned home go on acknowledging |
| Its own age beside the heir's, on monotonic clocks | It proves something only while the processes that formed it still run |
| Whether the heir replaced anything | It covers only a first order, and a home that all regions have forgotten would go on |

Both of those worlds were first replacements, of a home that had itself been formed with `--accept-loss`. So the first and last rows are now used together: an heir that replaced nothing is not named to an ordered caller in a later epoch. The price is that such a caller, if it was given up, goes on serving its own clients. It is still shunned. A second replacement can still stand aside, so `isMissingFromFiles` stays.

**Also seen,** in one of those worlds. An old machine whose log had been deleted while it ran came back empty, and so was no longer fenced. It acknowledges nothing, but the judge fails that world too. Its file `fence` could name the folder's own tenure. That was not built.

**Tests.** In `ReplacedHomeTest`: `anAbandonedReplacementIsPassedNoPublishAndResetsNoViewer` and the seven that follow it, most with a mutant. The second test of `fence.test.ts` fails on 8405e460, once it waits for a fixed time in place of the heirs.
