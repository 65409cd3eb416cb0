# A drill of a home in its first life takes publishes

**Open.** Its name is `first-life-drill-takes-publishes`. By reading, 0.8.0 has it too.

**Found by** a second reader of [the fence](../a-stated-life.md), which is a model, in the simulator.

**How it showed.** A drill ran on machines that could call a real region, under the real home's ids and number. It was a marked backup, or was formed with `--unconfirmed`. While the real home was down, that region passed it 957 of 1,000 publishes. The same drill of a home in life 2 got none.

**Cause.** Life 1 counts as confirmed, so nothing asks whether another region lists these machines.

**A fix that is not in yet.** [This patch](../confirm-a-first-life.patch) has every empty or marked folder start unconfirmed. With it both tests passed, and so did the other scenarios in `sim/history`, `sim/config` and `sim/upgrade`. It changes how every cluster of several regions starts, and so draws every simulated world anew. There was no time left to play the other scenarios, the seeds and the mutants on it. `LifeFileTest` and the design would change with it.

**Rejected.** Refusing every caller whose own addresses differ from those listed for it needs no state, but would split a cluster whose files rightly differ in them.

**Tests.** `NewLifeTest.norDoesADrillOfARestoreInAFirstLife` and `norOneThatFormsThereUnconfirmed`, which are marked.
