# A flow that the first overflow shuts out

**Problem.** `withNoWayRoundAThinLinkLagsAndIsNotCutOff` caps two lanes at a quarter of their feed for 20 s. It wants a median lag under 18 s, and none over 19.5. It failed once a control message grew by ten bytes. [Keeping a puller's requests](stripes.md#a-thin-link-that-is-the-only-way) cured the worst seed. But over 45 seeds the median was still 17.9 s and the worst 19.3, so any change to what is sent may fail it again.

**Where the time goes.** The link carries a fifth of the feed after headers and repairs, which would be a lag of 16 s. A trace of every piece and every window of the gauge showed two more losses.

- Both lanes send a burst every 50 ms. When the cap begins, the one that comes second finds the queue full each time, and delivers 1.5 kB/s beside the other's 28. Its rate falls to the least, 4 kB/s. Shares even out slowly: in seed 9 it had 9 kB/s after 9 s, and the other 35 to 40. The lag is that of the slower lane. All five slow seeds that I traced began so.
- In seed 28 the region took the thin link for a full host, and gave both lanes to a new puller. Its first burst lost 440 kB, and one lane then stood still for 8 s. I did not look further.

**Tried.** `Overshoot.leastShare` credits a flow with an eighth of its demand, if it loses over half of its datagrams in the round after its link is first found full.

| Seeds 1 to 15 | Median | Worst |
|---|---|---|
| Without, at two commits | 17.8 to 18.0 s | 18.7 to 19.0 s |
| With | 17.3 s | 18.3 s |

**It is in.** It changes every scenario in which a link overflows, so it waited until all of `sim.routing` had been run with it.
