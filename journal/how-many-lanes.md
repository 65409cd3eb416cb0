# How many lanes a home has

## The problem

A replica of 40 spent half of its two cores when nothing was wrong. A census showed that most of that is a price for each lane, message and wake-up. A spike with one log for each home was the largest single gain, but it had met no fault.

## Where the count comes from

| Option | Verdict |
|---|---|
| One log for everyone, with a migration | Every stored topic would change lanes. Not built |
| The home draws it as it forms, and every process learns it | The disk, the indexes, the relay and the slices are all built from the count at start. An empty folder or a gateway would have to wait for a peer before it could build anything, and could not tell a new cluster from an old one that is down. Not built |
| **The config file says it, and folders and peers hold the file to it** | Chosen. A file with no setting means eight, so existing clusters change nothing |

A folder's identity records the counts, and refuses another for any home whose logs it holds. That does not cover an empty folder or a gateway, so each greeting has the counts too.

## Columns

The spike gave each column whole homes, by a hash of the name. Uneven homes then load columns unevenly. Four homes also fall in four different columns only 9% of the time. So at first a region had no more columns than its homes had lanes, and each column kept an equal part of every home. That failed on real machines, and [columns now keep whole homes](columns-of-whole-homes.md).

## Calm, with uneven homes

`LANES=N bench/publishing/lanes 32`, on one machine of 32 cores: 30,000 events a second, and the quick compiler only. Each count ran twice, once with [rounds](idle-lanes.md) and once without. Those make no difference to a busy lane.

| Lanes | Median replica, cores | Busiest | Acknowledgement p50, ms | Delivery p99, ms | Refused in 10 s |
|---|---|---|---|---|---|
| 8 | 0.63, 0.62 | 0.77, 0.76 | 139, 214 | 541, 5,341 | 71,840, 0 |
| 4 | 0.61, 0.53 | 0.89, 0.72 | 71, 151 | 496, 770 | 51,933, 78,951 |
| 2 | 0.53, 0.55 | 0.76, 0.79 | 66, 32 | 1,860, 549 | 23,416, 0 |
| 1 | 0.39, 0.39 | 0.67, 0.73 | 32, 29 | 469, 389 | 0, 0 |

With 8 and 4 lanes the machine did not keep up, so their cores are understated. All 36 processes shared one disk. This is a fifth of the full feed, so it hides the price that one lane pays for each byte.

## Capped links

`JAVA_OPTS=-Dlanes=N scripts/simulate 9001 4 strain F`. The figure is the p99 of the first 5 s, in ms.

| Lanes | `two-caps` | `half-cap` |
|---|---|---|
| 8 | 677 to 750 | 663 to 668 |
| 4 | 987 to 1,567 | 659 to 663 |
| 2 | 1,210 to 1,721 | 654 to 659 |
| 1 | 1,421 to 1,542 | 650 to 651 |

## The default

It first stayed at eight, since every smaller count made `two-caps` slower, and p99 under faults ranks above processor time. The relay now stripes a lane over links, and [a lane's limits](batches-in-flight.md) follow its share of the home. So new clusters were given **two**. [That failed on real hosts](#two-lanes-on-40-real-hosts), and now only those with no region of 16 or more get two. A file with no count still means eight.

| | One lane | Two |
|---|---|---|
| A replica of 40 [on real hosts](columns-of-whole-homes.md#on-real-machines), where eight took 0.98 cores | 0.72, while refusing 9% | 0.79 |
| The worst 5 s there, calm | 0.75 s | 0.32 s |
| A leader of two cores, beside its viewers | A whole home | Half |
| A puller sends to nine keepers | A whole home, or 45 MB/s | Half |
| A lost column hides | A whole home | Halves of two |

One lane would save at most 0.07 core more on the median replica, and put twice the work on the busiest. That comparison is from before those changes, and was not run again. `LANES=1 bench/machines/prepare` would settle it.

A small region gets two and not one, since it may grow and its count never can.

## Two lanes on 40 real hosts

One run of 2ca48ef2 refused 1.3 million publishes, 370,000 of them when calm. 0.7.0 with eight lanes refused 178,000 on the same hosts. Two lanes took 1.0 to 1.2 cores, against 1.1 to 1.3. [The leaders' copies](copies-that-feed-themselves.md) were the main cause found, and have been bounded since. Large regions stay at eight until a run shows that two are sound.

The wrong guess was that a leader's limit is its processor. Every trial before that run had loopback for a network, where copies cost next to nothing.

## Wrong turns

- The first `two-caps` runs gave 207 ms with one lane. The scenario divided its load by eight whatever the count, so the caps never bound.
- The first `bench/publishing/lanes` froze the region's first replica as its leader. That replica led no lane in any of the eight runs, so they say nothing of a leader's death.
