# The slowest 1%, and the heal

**Most targets were missed, and the heal got slower.** On one region of 40, the hops that were attacked shrank, but only the p99 beside starved hosts clearly moved.

## The problem

Traces of 0.8.0 on noisy hosts, with 0.45 core of four stolen, had a p99 of 2.3 s outside the cold start, the cut and the heal. A cut of 20 s took 28 s to heal. The time went at a few hosts at once: copies 21%, changes of puller 16%, the port's line 16%, and holding viewers back 15%.

## Method

[The tracing patch](the-tail-and-the-heal.trace.patch) follows one delivery in 80 from its publish to the viewer's read. It adds `bench/machines/join`, which gives each hop's time. Both builds had it.

96 virtual machines played `one-region` with `noisy.yaml`, less its deaths. Round trips to Sydney were 240 to 400 ms, each such link carried 250 Mbit/s, and the MTU was 9,000. The network was a tunnel on the hosts' own cores. Three sets of hosts took 328 core-hours.

1. One run turned each change on and off, in 16 slots of 12 s with orthogonal patterns.
2. e2cf22ec ran, and then 0.8.0.
3. 0.8.0 ran, and then 25e8d525. Later commits mend the holding rule's corners and a consumer's lag, and were not run there.

**All three sets were far quieter than the hosts that had shown the problem:** 0.05 to 0.2 core stolen from the median replica. The control's p99 was 0.7 s, and not 2.3. So most of what was built had little to act on, and nothing here shows what it does on noisy hosts. No run had a violation or a refusal, in 745 million deliveries.

## Before and after

Each cell is one run. [The reports](the-tail-and-the-heal.txt) have the third set in full.

| | Limit | 0.8.0, second set | New | 0.8.0, third set | New | Ratios | Wanted |
|---|---|---|---|---|---|---|---|
| p99 outside the cold start, the cut and the heal, ms | 200 | 672 | 567 | 717 | 713 | 0.84, 0.99 | 0.75: missed |
| p50 then | 120 to 200 | 235 | 240 | 250 | 257 | | |
| Ten starved: p99 on the well hosts | 200 | 619 | 556 | 680 | 522 | 0.90, 0.77 | 0.85: met once |
| The same, on all hosts | 200 | 966 | 797 | 963 | 682 | 0.83, 0.71 | |
| Viewers dropped then | 0 | 0 | 6,209 | 108 | 7,853 | | |
| The heal, until a second's p99 is under 3 s, s | 4.5 | 14 | 15 | 11 | 16 | **1.07, 1.45** | 0.6: missed |
| The first, median and last lane are level, s | 4.5 | 5.8, 8.4, 12.6 | 3.7, 6.9, 11.3 | 6.4, 8.5, 9.8 | 3.9, 8.0, 11.5 | | |
| A storm: 99.9% are back, s | About 1 | 7.7 | 8.2 | 8.3 | 10.3 | 1.06, 1.24 | |
| The median replica's cores when calm | | 0.88 | 0.94 | 0.96 | 0.97 | | |
| Cores stolen from it in the heal | | 0.10 | 0.07 | 0.17 | 0.19 | | |

The limit of a delivery is the link's delay one way. That of the heal is the backlog over what the links have to spare.

### Where the slowest 1% waits

These are the third set's runs, outside the cold start, the cut and the heal.

| Hop | A typical delivery, ms: 0.8.0 | New | The slowest 1%, ms: 0.8.0 | New |
|---|---|---|---|---|
| Publisher, door and leader's queue | 20 | 19 | 80 | 67 |
| Commit, and its news | 10 | 13 | 49 | 77 |
| The puller changes | 0 | 0 | 59 | 8 |
| Sender, link, holes and storing | 171 | 168 | 211 | 240 |
| Copy to a keeper | 14 | 17 | 63 | 76 |
| Applying and slices | 23 | 27 | 80 | 95 |
| The port's line, or a full socket | 3 | 4 | 351 | 288 |
| Held back | 0 | 0 | 18 | 0 |
| Socket to viewer, and the generator | 9 | 11 | 73 | 218 |

In the new build's run more was stolen from load hosts and small homes. Those with a core or more stolen had 34% of its tail, against 13%.

### When the replicas finished

The same two runs. Times are each replica's own, in seconds. Cores are the median replica's, until 90% had finished.

| Phase | Build | Half | 90% | Last | Computing | In the kernel | Threads waiting for a processor | Disk | The last one |
|---|---|---|---|---|---|---|---|---|---|
| Calm, worst 5 s | 0.8.0 | 0.93 | 1.01 | 2.3 | 0.63 | 0.33 | 1.3 | 0.02 | 0.9 core stolen |
| | New | 0.98 | 1.01 | 1.6 | 0.67 | 0.31 | 1.3 | 0.02 | 0.85 core stolen |
| A storm, 99.9% back | 0.8.0 | 7.7 | 8.3 | 8.6 | 1.16 | 0.39 | 3.5 | 0.01 | Its cores were full |
| | New | 10.1 | 11.3 | 12.7 | 1.16 | 0.39 | 3.2 | 0.01 | 0.8 core stolen |
| The heal, level by the generator's stricter rule | 0.8.0 | 16 | 16 | 23 | 0.91 | 0.39 | 2.6 | 0.01 | Not traced |
| | New | 18 | 19 | 19 | 0.97 | 0.41 | 2.7 | 0.01 | As the rest |
| Ten starved, worst 5 s | 0.8.0 | 0.86 | 1.43 | 2.6 | 0.66 | 0.34 | 1.8 | 0.02 | Starved |
| | New | 0.60 | 0.87 | 5.8 | 0.70 | 0.35 | 1.8 | 0.02 | Starved, and shedding |

### On one quiet machine

a0fea68d and 0.8.0 took turns on 32 cores, three times each. That commit still had the detour for late copies. No difference is larger than the spread between runs.

| | 0.8.0 | New |
|---|---|---|
| `slow-hosts/run quarter`: the worst 5 s, s | 1.16, 1.69, 0.90 | 0.86, 1.38, 1.23 |
| The same, on the worst well host | 0.54, 1.00, 0.48 | 0.52, 0.44, 0.64 |
| `viewers/steady`: cores | 0.885, 0.876, 0.880 | 0.909, 0.869, 0.846† |
| The same: p99, ms | 53, 53, 56 | 56, 55, 51† |

† The generator called that phase spoiled.

## What each change gained by itself

In the run of turns, p99 was 0.38 to 0.51 s in every slot that a load host did not spoil, whatever was on. So it showed no gain, and only two costs: the shorter resend timer doubled resent segments, and earlier changes of source added 5 ms at p50. The figures below are from each entry, or are one hop's from the pairs.

| Change | Gain | Kept |
|---|---|---|
| [A backlog is paced only where it is stored](a-step-for-the-quickest-answer.md) | A backlog of arrays takes 6 s, against 65. On real hosts the first lane is level 2 s sooner, but viewers 1 and 5 s later | Yes, for that bug. No pace at all delayed live work |
| [Holding back goes by a process's own connections](holding-viewers-back.md) | With all packets dropped 15% of the time, p99 is 0.45 s against 9.6. Nobody was held in the third set | Yes. With none, a hot topic caused 62 elections |
| [A puller names its heir](an-heir-for-each-puller.md) | Waits of over 300 ms near a change: 3 and 4, against 22 and 30 | Yes |
| [Late copies and sources are gone round](going-round-a-late-copy.md) | None. Full hosts kept moving, and were sent copies twice | No |
| BBR inside a region | 140 ms against 408 to 639 through a lossy tunnel. On real hosts a copy's p99 was **worse** in both pairs, by 20 ms | Yes, and it is in doubt |
| [Duties go by burden](duties-go-by-burden.md) | Leaders pull in 1 to 2% of their seconds, against 22 to 23%. Pullers changed more often: 43 and 56 times, against 24 and 41 | Yes |
| [Statuses wait behind events, and a full port takes few newcomers](statuses-behind-events.md) | Probably the gain beside starved hosts, and the slower storm. Neither was timed alone there | Yes. Earlier shedding lost |

## What stands in the way

- **Full processors.** The hosts' processors differ. On the slowest, Lantern uses 1.5 to 1.65 of its two cores in a heal, four threads wait, and the core thread stalls for up to 460 ms. The last lanes were at such pullers in all five runs. They store about three times real time, so 20 s of backlog takes 10 s at best. Only a cheaper entry, or fewer lanes on such a host, changes that.
- **Viewers trail the last lane by 4 s,** where 0.8.0's trailed by 1. Inferred: lanes no longer finish together, and senders no longer pace themselves, so the slowest keepers fall behind. Putting back the term that evened the lanes is the first thing to try.
- **A starved port's line** is a quarter of the tail. Its time goes on `send` and TLS. Moving its viewers costs it and its neighbours more than it saves.
- **The rig.** Load hosts and small homes that lose a core make up to a third of the tail, and no rule in the large region can go round those.

## Wrong guesses

- That any set of shared hosts would be as noisy as the last. The run of turns needed noise of its own making.
- That the pace was what held the heal. It was on noisy hosts, where its round trips took 300 ms. On quiet ones 0.8.0 heals in 11 to 14 s.
- That going round a slow host is cheap. Each move of a copy, a source or a viewer is work for hosts that have none to spare.
- That these rules would make the server smaller. Each simpler rule failed a case that 0.8.0 passes.
