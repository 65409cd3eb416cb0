# A home with millions of idle topics made new ones slowly

**Found by** a model's check on real processes, in which one project uses 30 million topics once each. 0.6.0 made them at a third of 0.5.0's rate.

**Cause.** A filter tells without a read that a topic is not on disk. [The heap's plan](../one-heap-plan.md) cut the filters' room from an eighth of the heap to about an eightieth: with 512 MiB, from 44 million topics to 4. Past that, each new topic cost a read of every file that had no filter, and another for its owner. The leader made 185,000 reads a second.

**Fix.** Filters lie outside the heap, beside the tables of keys and numbers, and have their former room.

One run of each, on five cores of a busy machine:

| Build | Topics made | The whole check, which includes 30 s of rest if it gets that far |
|---|---|---|
| 0.5.0 | 30 million | 114 s |
| 0.6.0 | 23.7 million | Gave up after 177 s |
| With the fix | 30 million | 137 s |

The rest of the gap was not traced. The machine's load varied, and a new topic still takes a second lookup for its owner.

**Cost.** Up to 5% of the memory, at 1.5 bytes for each idle topic. Testing a filter takes its file's lock. The heap's former share stays set aside for the blocks' ranks and checksums, which had no budget, so no other budget changes.

**Test.** `IndexLimitsTest` has the room, and `IdleHeadsTest` the answers.
