# Going round a late copy

## The problem

On 40 real hosts that lost time, copies inside the region were 21 to 32% of the slowest 1% of deliveries. 1.3% of copies travelled for over 0.5 s, on hosts that resent thousands of segments a second, and in 38% of those only that one connection was slow. Two thirds of the delayed deliveries were at the late keeper's consumers. A keeper left its source after 3 s of standstill. A consumer left after 400 ms, plus three times the column's recent lateness.

| Tried | Outcome |
|---|---|
| BBR inside a region | Kept |
| A consumer allows for its own slow network | Kept |
| A least resend timeout of 50 ms | [A patch](going-round-a-late-copy.resend.patch) |
| A keeper asks another for a late copy | [A patch](going-round-a-late-copy.detour.patch) |
| A consumer moves at 250 ms | [A patch](going-round-a-late-copy.sources.patch) |
| No unfed forwarder that is sick | [A patch](going-round-a-late-copy.forwarders.patch) |

## TCP

The first guess was Linux's least timeout of 200 ms, and its doubling. That was mostly wrong: it is the congestion window. A lane needs about 750 kB/s. A host that stalls makes the round trip 25 to 150 ms, and at a few percent of loss CUBIC then sends less than that.

[A small tunnel](going-round-a-late-copy.tunnel.c) joins two network namespaces, and stalls and drops as told. It is a model of the hosts, fitted to nothing. All variants run through it at once, six connections each. These are the p99s of a message's delay in ms, from three runs of 25 s. The MTU is 9,000 and each connection sends 18 kB every 24 ms, unless the row says otherwise.

| The tunnel | CUBIC | CUBIC, 50 ms | BBR | BBR, 50 ms |
|---|---|---|---|---|
| Stalls for up to 150 ms, half the time | 131, 133, 135 | 133, 134, 134 | 131, 132, 134 | 131, 132, 134 |
| The same, and drops 10% while stalled | 408, 447, 639 | 373, 477, 511 | 139, 141, 142 | 140, 141, 143 |
| The same, with an MTU of 1,500 | 2,070, 2,383, 4,035 | 2,212, 2,224, 2,294 | 164, 167, 169 | 161, 191, 204 |
| Stalls for 30% of the time, and then drops 80% | 2,565, 5,063, 5,968 | 808, 1,076, 1,267 | 145, 146, 154 | 454, 656, 838 |
| The same, for 300 bytes every 50 ms | 1,766, 2,650, 12,160 | 190, 263, 463 | 153, 553, 771 | 321, 611, 1,493 |
| Drops 5% | 566, 656, 1,279 | 77, 138, 148 | 28, 29, 1,646 | 28, 28, 29 |
| The same, for 300 bytes every 50 ms | 162, 204, 238 | 53, 63, 65 | 114, 162, 253 | 56, 56, 63 |
| Drops 15% | Over 21,000 | Over 16,000 | 1,209, 2,595, 3,348 | 192, 321, 717 |

Beside BBR, the shorter timeout wins under steady loss, and loses when packets go in bursts, as they do on a host that loses time. In one run, timeouts of 20 and 8 ms, and linear timeouts for thin streams, helped CUBIC further under steady loss, and not where the tunnel stalled. `TCP_RTO_MAX_MS` and `TCP_DELACK_MAX_US` were not tried.

BBR costs resends: 21% of segments against 10% in the worst row, and 4.8% against 1.2% at an MTU of 1,500. A replica that may not use BBR keeps CUBIC, and says nothing.

## Copies

A keeper does not know how far its neighbours are, since their statuses come every 2 s. Three ways were weighed, and the last was built:

- Subscribe to a second keeper as well. That needs no new message, but doubles what a slow host receives.
- Ask all the time. That costs every calm replica.
- Ask only while the copy is late, and move only if the answer overtakes it. The guess was that a keeper which is slow itself hears the answer late too, and stays. [Real hosts](#why-asking-another-keeper-lost) showed otherwise.

In the simulator, with 900 ms added from the puller to one keeper, that keeper's worst lag was 510 ms, against 1,110 before and 210 with no fault. With 300 ms added to all that one keeper hears, or between all, each took 2.2 MB in 10 s for a feed of 2.0.

The 3 s rule could not be replaced. It decides when a neighbour stops counting as ahead, after which a puller fetches the same entries from another region. At 250 ms that would bring second copies.

The tree already passes over a keeper that is sick. After a cut, one that fell sick while it was looking for a way out calls itself unfed, and is used. Leaving those out spared two such keepers 24 MB each in a simulated heal, but the puller passed 138 MB in place of 102, since fewer keepers then have three forwarders before them. On real hosts the slowest lanes of a heal wait at their pullers, so it stays out.

## Sources

At 250 ms, and with no excuse if the spare is on time, a consumer left a stalled keeper within 450 ms, against 790, just after the whole lane had been late. But where all hosts stall in turn, some spare always looks on time. `SlowColumnTest` has 48 sources, and allows 48 moves in each span:

| Moves, in three worlds | In the first 10 s | In the next 30 s |
|---|---|---|
| Before | 20, 18, 26 | 21, 31, 12 |
| At 250 ms | 53, 59, 53 | 86, 93, 79 |
| As now | 19, 18, 6 | 17, 14, 10 |

The change reached the main branch before that test was run. Doubling the patience after each move had seemed bound enough.

One part stayed. A source was judged by what had arrived, and a spare by its own word, so a consumer with a slow network left sound sources. The time that the spare's status queued now counts against the spare.

## On real hosts

Each change was on for 8 of 16 slots of 12 s, on one region of 40. These hosts were quiet, with 0.1 core stolen against 0.45 before, so the run shows costs and hardly any gain. The figures are the medians of the slots, for a copy's time on its connection.

| Off, on | Mean, ms | p99, ms | Over 150 ms | Elsewhere |
|---|---|---|---|---|
| BBR | 15.1, 14.2 | 84, 76 | 0.28%, 0.13% | No cost showed |
| 50 ms | 14.5, 15.3 | 73, 90 | 0.13%, 0.31% | 17 and 39 resends a second |
| Asking another keeper | 15.3, 14.5 | 83, 78 | 0.24%, 0.22% | 0.4 questions a second for each replica |
| Sources at 250 ms | | | | Viewers' p50 was 241 and 246 ms |

Slots' p99s ranged from 61 to 112 ms, so none of those differences is sure. In the whole run, with its cold start, cut and ten starved hosts, keepers asked 17,911 times and moved 471 times.

## Why asking another keeper lost

A second pair of runs, on quiet hosts again, set a build with BBR and asking beside 0.8.0. The build had other changes too, and ran first, on colder hosts. These times are from an entry's first copy in the region to its arrival at each keeper.

| | p99, ms | In 0.8.0 | Sent twice, of those over 250 ms | In 0.8.0 |
|---|---|---|---|---|
| The cold start | 1,429 | 428 | 39% | 7% |
| Calm | 91 | 100 | 22% | 0% |
| Ten hosts starved | 217 | 153 | 21% | 3% |

With ten hosts starved, 39 of the 44 copies that took over 500 ms went to one keeper, from senders that had them on time. It moved again and again, and was as late from each. The likely reason is that a saturated host's backlog waits in each copy's own socket, so a small answer on an idle one passes it. The simulated fault delayed all bytes alike, and hid that. Each move then drops what is on its way, and adds to the load.

A next try should count a replica's late copies, and move only if those from other senders are on time. It also needs a scene in which reading costs time.

On one machine, with six replicas and 15% loss on some of their connections, viewers' p99 was 332, 573 and 1,327 ms with BBR and asking, against 2,900, 4,391 and 7,078 in 0.8.0. The two were not run apart there. So BBR's own gain has been shown only in the tunnel, and no run on hosts that lose much time has tested it.

## A test that changed

`LostColumnTest.orIfNoneOfThemCanStoreIt` failed in a redrawn world, where a standby with a hung disk still had room in memory and stored more. It now waits until no keeper stores, and its limits count from then.
