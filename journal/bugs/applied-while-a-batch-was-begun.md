# A leader stopped when an entry was applied as it began a batch

It was never released.

**What happened.** A lone replica under 6,600 events a second ended after 28 s, with `broken invariant: work misses no entry`.

**Cause.** The core lists a lane's unapplied entries, and hands them to the worker that numbers the next batch. The index checked that the list began just after its applied position. But the apply thread moves that position, and had done so in between. The simulator switches threads only between tasks, so 33 seeds and some 450 scenarios had passed.

**Fix.** The list may begin earlier, since the worker gets the same answers from an entry that has been applied. The core also makes the list only once, since another thread may drop its entries from memory.

**Tests.** `WorkersTest#workMayFollowEntriesThatHaveJustBeenApplied`, and `IndexThreadsTest` numbers batches on real threads while earlier ones are applied.
