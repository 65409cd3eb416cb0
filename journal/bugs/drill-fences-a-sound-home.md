# A drill fenced a sound home

**Found by** a tester, which is a model, on real processes.

**How it showed.** In two ways. One real replica was started on a folder from a drill of the lost-home guide, and all three replicas of another region's home stopped for good. And a drill that could reach a real region fenced the real home when that was down for 20 s.

**Cause.** Every listed replica was believed about which homes were replaced, whatever folder it ran on. And a region that had copied a new home's lane counted the old one as replaced after 10 s of silence.

**Fix.** [A stated life](../a-stated-life.md), which also has the costs. A folder alone tells nobody anything, no caller is believed about a life, and silence decides nothing.

**Test.** `NewLifeTest.aFolderFromADrillFencesNobody`, and `machinesThatOnlyTheirOwnFileListsTakeNoPublishAndFenceNobody`.
