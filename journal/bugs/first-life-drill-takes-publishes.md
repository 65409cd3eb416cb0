# A drill of a home in its first life took publishes

Its name was `first-life-drill-takes-publishes`. By reading, 0.8.0 has it too.

**Found by** a second reader of [the fence](../a-stated-life.md), which is a model, in the simulator.

**How it showed.** A drill ran on machines that could call a real region, under the real home's ids and number. It was a marked backup, or was formed with `--unconfirmed`. While the real home was down, that region passed it 957 of 1,000 publishes. The same drill of a home in life 2 got none.

**Cause.** Life 1 counted as confirmed, so nothing asked whether another region lists these machines.

**Fix.** Every empty or marked folder starts unconfirmed. Life 1 still forms at once, but other regions refuse it until one has confirmed it.

**Cost.** A new region's links to the others wait for one exchange on the fence's link. Every new folder has the files `life` and `life.copy`.

**Rejected.** Refusing every caller whose own addresses differ from those listed for it needs no state, but would split a cluster whose files rightly differ in them.

**Tests.** `NewLifeTest.norDoesADrillOfARestoreInAFirstLife` and `norOneThatFormsThereUnconfirmed`.
