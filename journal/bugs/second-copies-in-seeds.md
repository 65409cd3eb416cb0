# Four simulator seeds brought a piece into a region twice

**Found by** sweeps of the simulator, in about one seed of 8,000. Each was traced on 343fa51, with every message of its lane logged. They had four different causes.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 12129028 | A puller lost power and restarted. Its old subscription would have lapsed after 1 s, but the sender paused, and renewed it on waking. The new process meanwhile subscribed elsewhere | A subscription ends when the link shows a new process. A pause renews it once, and then not until the puller is heard | `ChildTest` |
| 8800231 | A link grew 47 ms shorter, so later datagrams overtook earlier ones by more than the 15 ms that were allowed | A request [waits for the difference](reordering-second-copies.md) | `AwkwardLinkTest#norAreThoseThatALossyLinkOvertakesAsItGrowsShorter` |
| 13129093, `columns` | A parent paused for 190 ms, just after its only neighbour had been killed. The whole region was quiet, so it was given up after 120 ms | A neighbour that the parent has named as lost is no witness of a cut, and is named at once | `PauseTest#norDoesOneThatPausesJustAfterItsOnlyNeighbourHasDied` |
| 600907, `columns` | A fault held up a dial between two neighbours. TCP delivered its greeting 5 s after the healing, and it replaced the link that worked. Each took the closing for the other's death, and both pulled | A dial that took over 0.6 s replaces no link that works | `MeshTest` |

**Wrong guess.** The first had been put down to two parents that both held one order. They held different ones, of two processes.

**Cost.** Every lane sends one more advert when a neighbour is lost. A cut that comes within a second of that is found after 300 ms, and not 120.

**Left.** A neighbour that loses power is missed only after 400 ms. A parent that pauses within that time still looks like a cut, which promise 4 allows.
