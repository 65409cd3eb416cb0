# Reading the second five-region run

c3354949 played `five-regions.yaml` once on 350 hosts. Nothing was lost, but it was slow. This reads its samples, logs and final metrics beside the code. **Shown** means that they say so. **Inferred** means that no run has tested it. No mend has been tried.

The hosts were noisier than in 0.5.0's run: the generator's calm timers were late by 19 ms at p99, against 2.

## Refusals

**Shown.** All 410,354 refusals in the burst were at five of Lisbon's forty doors, on hosts with little stolen. A leader's limit would have refused at every door. Those five were offered twice their share, and stored about half of what the others did. They refused 19,961 more in the 6 s after it. 0.5.0 refused 291.

The cold start refused 291,560: 139,000 in Singapore (mostly at three doors), 113,000 in Lisbon, 38,000 in Virginia, 1,000 in Sydney and none in Oregon.

94584e47 cut an overloaded door's floor from 256 to 32 KiB. A calm door keeps 256.

**Inferred.** Behind a standing queue, doors share the home in proportion to their floors. The calm doors keep the queue standing, so one that refuses once gets far less, and goes on refusing. Its quick refusals also free connections sooner, so a publisher's pool sends it more.

## Calm latency

**Shown.** Every home was slow. Fewer than 14% of any region's acknowledgements took under 100 ms, by the doors' own histograms of the whole run.

| Calm, as medians | Virginia | Sydney | Lisbon | Oregon | Singapore |
|---|---|---|---|---|---|
| Delivery within the home, ms | 185 | 198 | 209 | 272 | 319 |
| A door's acknowledgement p99, ms | 460 | 486 | 593 | 851 | 1,335 |
| Cores stolen | 0.04 | 0.06 | 0.06 | 0.09 | 0.12 |
| TCP segments resent a second | 86 | 27 | 68 | 49 | 138 |

The order follows stolen time, and not the losses. A core thread ran for 0.29 of each second, and waited for a processor for 0.37. The median replica's own p99 was 1.0 to 1.2 s in every region, so a few bad hosts do not explain it.

It is not new. On one region of 40, 0.7.0 took 220 ms within the home. Runs of one region hid it, since most of their acknowledgements come from small, idle homes: one reported 14 ms, while its large home's median over the run was above 100. [The slower beat](a-slower-beat-on-a-full-host.md) was priced by the same mixed figure.

**Inferred.** `Tempo` was slow nearly everywhere, since it turns at 0.9 core and the median was 1.28. That makes gaps of 48 ms and beats of 20. A lane commits one entry at a time, at 21 of 40 busy hosts, and a request waits for its slowest lane. The tail is probably leaders on hosts just short of sick: lisbon-11 lost 0.6 core throughout, was never sick, and led at the end. Nothing records who led when, so no lane can be blamed.

## Statuses

**Shown.** Calm had 2.8 million "not live" frames a second, nearly one for each delivery. A home turns `lagging` when its stalest lane is 1 s old. It is live again under 0.5 s, or after 3 s within the limit. Meanwhile each connection is told again every 1.3 to 2 s, for each such home.

Over 77 quiet seconds, each million frames a second went with 0.02 core more in a replica's `gateway` threads. That is about 0.06 of its 1.28.

**Inferred.** A far home's median delivery took 0.3 to 0.5 s, so its stalest lane was seldom under 0.5. One spike in 3 s then kept it lagging. The frames are a symptom, and feed it only weakly.

## The cold start

**Shown.** The conductor's first seven lines undercount. `result.json` has 9, 37, 67, 85, 102, 173 and 228 thousand acknowledgements in those seconds. That is still far behind 0.5.0's 72, 123 and 189. Replicas used 1.7 of 2 cores, compilers took 0.47, and core threads waited half of the time.

`questions` took 0.1 core from the cluster's start, before any load, and stopped 16 to 26 s into it.

**Inferred.** That is `ConfigPoll` settling a new cluster's digests, at up to 25 connections and parsed records a round. It is a small part, and a settled cluster would not pay it.

## Thirteen large results

**Shown.** No log was flooded: the largest has 7 KB. Those were exactly the last thirteen replicas to finish, by 1 to 5 s. **Inferred:** they were read before `play` had compressed their samples, from about 280 KB to 40.

## The heal

**Shown.** The cut came late, from about 165 to 185 s. Lanes were level 7 to 19 s after that, half of them by 11. Viewers were level after 20. The report says "never" since it wants every later second under 1 s, which calm missed too.

The last lane was sydney/1, in all four other regions. It waited 13 to 18 s for the link, and 1 to 2 for neighbours. Lanes into Sydney waited 3 to 7 s for neighbours.

**Inferred.** One lane that is slow on four links points to its sender in Sydney. The logs do not say why.

## Ten starved hosts

**Shown.** All ten were called sick within 0.7 s, and three dropped 30,000 viewers. Outside Oregon, its events had a p99 of 2.4 to 3.8 s, and its acknowledgements 2.8. So those viewers waited for commits. The lane oregon/7 fell 5 s behind, until 229 s.

Oregon's well hosts also waited for other homes, with a p99 of 2 to 2.6 s. Most takers left a sick source within 1.5 s, but those of column 1 stayed for 4 to 6.

**Inferred.** Column 1 had starved pullers, so all its keepers were late, and `Failover` leaves a sick source only for one that is on time. A starved host probably led oregon/7.

## Hosts that lost two cores

**Shown.** They kept duties only until they were called sick. Virginia-28 lost 0.6 core from 70 s, and 1.2 from 90. It had pulled about one lane's events when it was called sick at 102 s, and its takers left at 98 to 100. Sydney-36 and lisbon-24 were sick before the load, pulled nothing, and no taker moved from them under load.

They mostly delayed their own viewers, whom sydney-36 and lisbon-24 kept until 50 and 39 s. Virginia-28 turned ready again five times while still starved. When singapore-15 shed its viewers, three neighbours fell behind within 3 s, and dropped 16,000 more.

`Uplink` held viewers back 21 times, on hosts that sent 82 to 591 Mbit/s. Whether their networks were full is not known.

## The mends, in order of worth

1. **Give overloaded and calm doors one floor.** The smallest change is `CALM_FLOOR_BYTES` in `AdmissionWindow.hasRoom`. That brings back [half a second of queue](leaders-report-their-queue.md) under a flood. Test it with forty doors and a pool of connections.
2. **Time a large home's commits apart,** and price `Tempo` again. Try the short gap and hurried beat for home lanes only.
3. **Take lanes from a leader sooner** than its host is called sick. First log each change of leader and puller.
4. **Find what held sydney/1,** by logging the sender's waits too.
5. **Leave a sick source** for a well one that is no later.
6. **Keep a host unready while it is starved.**
7. **Repeat `lagging` less often,** if the protocol allows.
8. **In the benchmark,** let settings settle before the load, and record when faults really come.
