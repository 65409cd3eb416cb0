# A starved heir keeps its lane for seconds

**Found by** a model that looked for the cause of [slow full-scale runs](../five-region-runs.md).

**Cause.** [A new leader among 16 or more needs 32 times the proof](../the-price-of-a-move.md) for its first 8 s, so that a lane does not go round replicas that are still compiling.

**Which change is guilty.** Three changes since 0.5.0 were suspected. Each was taken out by itself, in a simulated region of 16 with two lanes. A lane got 50 publishes a second for 15 s, on two seeds. Each cell is the acknowledgements' p50 / p99, in ms.

| Threads wait | With all three | Without `0061ed3d`, the price | Without `65cc354c`, commits off the beat | Without `d09e8de6`, no direct sends |
|---|---|---|---|---|
| Nowhere | 5 / 8 | 5 / 8 | 22 / 31 | 5 / 8 |
| Up to 50 ms on the leader | 6 / 342 | 6 / 252 | 24 / 374 | 6 / 359 |
| Up to 200 ms on the leader | 6 / 1,449 | 6 / 745 | 23 / 1,396 | 6 / 1,241 |
| Up to 200 ms on its heir | 5 / 2,740 | 5 / 645 | 22 / 2,926 | 5 / 2,700 |
| Up to 100 ms on the leader and four hosts, drawn anew every 5 s | 407 / 1,131 | 337 / 866 | 485 / 1,545 | 398 / 1,194 |

Three publishes failed, all with the starved heir and all three changes. Only the price makes these scenes clearly worse. It ends with the handover, so it does not explain a p99 of 6 to 14 s. The simulator does not charge for a turn here, so it cannot clear `65cc354c` of costing processor time.

**Why the price stayed.** A real heir waited 161 ms while it compiled, which is longer than the mean wait of the starved one here. So no threshold tells them apart.

| Option, worked out and not built | Against it |
|---|---|
| No price | A real lane had five leaders in 10 s |
| A lower price for heirs | The marked test needs about 8 or less, and `HostJudgeTest`'s cold heir 13 or more |
| The heir's price only while a neighbour is sick | Every leader's death would cost a second cold start, and on oversold hosts some neighbour is always sick |

**Fix.** [A second measure](../a-host-is-judged-by-what-it-withholds.md) tells the two apart, and the price is gone.

`cold-replica-is-called-sick` was the same doubt, settled the other way: a replica that had just started got no allowance, and so handed its lanes over.

**Test.** `ColdAndStarvedTest#inALargeRegionToo`.
