# A quick loop, and scenarios that rested on one seed

## The problem

`.ci/run` took 2,401 s, one stage after another. The only other command was `./test`, at 9 to 12 minutes. Scenarios ran one class at a time in five JVMs, so `LinkFaultTest` alone held a JVM for 210 s.

## What was done

- **Scenarios play in one JVM, one on each core.** Worlds share nothing, as the random seeds had already shown.
- **The stages of `.ci/run` run side by side.** Tests on real clocks would miss their deadlines beside 32 busy simulators, so all work in simulated time runs at the lowest priority. Giving each stage its own cores was the other option. It was not tried: the tests on real clocks mostly wait, so their cores would stand idle.
- **Each stage compiles into its own folder.** The linter used to delete the classes that the tests were running.
- **An area is any folder of tests,** so there is no table of areas to keep up.

## One seed's luck

Within a few commits that had nothing to do with routing, four routing scenarios failed. The first guess was that the new heap plan had shrunk the relay's windows. To tell, each was played from many seeds, on 0.5.0 and on the new build.

| Scenario | Limit | Seeds that miss it on 0.5.0 | On the new build |
|---|---|---|---|
| `SharedEgressTest.theOtherRegionsStayLive` | 1,250 ms | 3 of 32 | 5 of 32 |
| `LinkFaultTest.theOnlyLinkLosesOneInTwoHundred` | 300 ms | 4 of 32 | 5 of 32 |
| `RoutingTest.withNoWayRoundAThinLinkLagsAndIsNotCutOff` | 18 s | 7 of 32 | 10 of 32 |
| `ThinHostTest.aThinLinkIsBlamedOnNoReplica` | No lane moves | 2 of 8 | 1 of 8 |
| `HealingTest.aLongCutIsClearedAtTheLinksRate` | 4,750 ms | 7 of 16 | 10 of 16 |

So these tests had passed on 0.5.0 because seed 1 was lucky, and any change of timing draws again. In all, 23 of 120 runs miss on 0.5.0 and 31 of 120 on the new build. That is within chance, but it does not rule out a small loss.

| Option | Verdict |
|---|---|
| Pick another seed, or raise the limit | Hides the miss, and fails again at the next change |
| Pass if most seeds pass | Would also excuse a second copy or a false `cut_off` in the other seeds |
| The median of the one figure, with its limit unchanged; every other assertion in every seed | Chosen |

The median did not do for `HealingTest`. About half of its runs miss, at 4,757 to 5,076 ms, so the median is a coin's toss: over five seeds it was 4,820. The product does not meet that aim. The aim stays as a marked test, `healing-misses-its-aim`, and an unmarked one requires the best of six seeds to meet it and the worst to be within 400 ms. That is the link's round trip. The cause of the miss was not traced. `ThinHostTest` also keeps a marked test over all seeds, `thin-link-moves-lanes`.

## What a second reading changed

A median lets up to half of the seeds miss by any amount, and the misses of five scenarios were listed nowhere. Now every seed has a ceiling, and the misses are the known issue `routing-misses-its-aims`. With `-DknownBugs=fail`, every seed must meet the limit itself. The ceilings were chosen after these figures were seen, so they only catch a large loss.

| Scenario | Limit | Least, median and most | Ceiling |
|---|---|---|---|
| `SharedEgressTest.theOtherRegionsStayLive` | 1,250 ms | 442, 465, 1,357 | 2,500 |
| `LinkFaultTest.theOnlyLinkLosesOneInTwoHundred` | 300 ms | 224, 229, 234 | 600 |
| `LinkFaultTest.aVeryThinLinkWithALargeBacklogIsKeptBusy` | Over 333 kB | 312, 349, 362 | Over 250 |
| `RoutingTest.withNoWayRoundAThinLinkLagsAndIsNotCutOff` | 18 s | 16.7, 17.3, 18.4 | 19.5 |
| `PlanningTest.twoHomesBurstWhileEveryEgressIsCapped`, later lag | 1,000 ms | 684, 863, 1,166 | 2,000 |
| The same, p99 | 2,000 ms | 1,464, 1,777, 2,097 | 4,000 |
| `HealingTest`, after a short cut | 2,250 ms | 2,124, 2,176, 2,205 | 2,650 |

`DamageTest` now waits for a checkpoint before it deletes old segments. That left the case with no checkpoint untested, so a second test requires a new epoch there.

`SmallHeapTest.aRegionWith512MibCatchesUpWithNoSecondCopy` then failed on seed 1. Two seeds of six send 260 to 947 second copies, on 0.5.0 and on the new build alike. A marked test, `catching-up-second-copies`, requires none in every seed. The unmarked one requires none in one of five, which is weaker than before.

Later changes drew again, and five more scenarios failed:

- `PlanningTest.twoHomesBurstWhileEveryEgressIsCapped` misses on 4 of 40 seeds of 0.5.0, and `LinkFaultTest.aVeryThinLinkWithALargeBacklogIsKeptBusy` on 4 of 12. Both take medians now.
- `WayOutTest` missed on 5 of 12 seeds of 0.5.0, and that was a bug. A puller drew its scout from the whole region, so among three it mostly asked a replica that it was polling already. A detour stood still for over 6 s. The scout is now drawn from the others, and 18 of 18 seeds pass.
- `DamageTest` and `CrowdedDiskTest` each assumed a moment that they now wait for.

A second reader found the medians weaker than what they replaced, since nothing bounded the worst seed. Each now has a ceiling for every seed, and `routing-misses-its-aims` lists the misses. A minority of seeds may still miss the aim.

## What else a redraw finds

Several mutants stopped being caught, because their scenarios no longer reached the broken line. Each has a test that does now. `strays` seed 46 hung one disk of three just before a second replica found old damage and started a lane over. The region rightly waited, so the simulator now ends that fault when it is no longer the only one.

One full run of `.ci/run` took 466 minutes of processor time, which is 15 minutes on 32 cores at best.
