# Sharing writes, and the goal of twice the best peer

The goal was twice NATS's deliveries a second at a p99 of 100 ms, for half its CPU. **It was missed:** see [the table](earlier-measurements.md#beside-nats-and-nchan). Figures here are from one server on 2 cores of a virtual machine whose host was busy, so that one build's p99 could double between runs. They are one run each, unless several are given.

## The old comparison flattered us

It had Lantern at 2.4 times NATS on mixed traffic. Its generator was what held NATS back.

| `bench/peers/compare mixed`, NATS | Thousand a second | µs a delivery |
|---|---|---|
| As it was: 3 processes that sleep on their sockets, 96 publishing connections | 16 in a noisy run; 38 to 54 before | 55 |
| One publishing connection a process | 38 | 54 |
| Viewers poll | 54 | 48 |
| Both | 37 | 47 |
| Both, and 5 processes (chosen) | 78 | 42 |
| A separate generator in C, at the same time | 76 | 42 |

On wide the same changes took NATS only from 40 to 48, against 68 to 96 for the C generator, so ours is still the weaker there. The machine matters too. One mixed event may have 3,000 viewers, so where writes are slow NATS crosses 100 ms early, and the ratio moves our way.

## Where the time goes

Wide, saturated at 120,000 deliveries a second, with the changes below:

| | Share of CPU |
|---|---|
| `send` to subscribers, nearly all in the kernel | 45% |
| zstd, one event at a time | 14% |
| Choosing and encoding frames | 13% |
| Reading and answering publishes | 8% |
| Core thread; numbering; applying | 5%; 3%; 3% |
| Disk; collector and compiler | 3%; 5% |

At 20,000 a second the subscribers' writes alone are 27% of our CPU, and no two events can share one. Publishers' requests are 19%, and most of the rest is fixed cost for each of 330 batches a second.

A publish passes through five threads in turn. With two shards that always have something to write, that chain gets a third of the machine, and under load it needs more. So the question was how to make delivery give way.

## What was tried

| Design | Result | Kept |
|---|---|---|
| **Linger:** live events wait for others while the process is short of CPU | Mixed ceiling 91 to 119 thousand before, 118 to 141 after. Wide unchanged | Yes |
| A fixed linger of 60 ms | p99 at light load 15 to 79 ms | No |
| Linger from 85% busy, rising fast | p99 116 ms against 22, at a load that needed no help | No: from 94%, slowly |
| Shards at nice 3, 5, 8 or 9 | The same or a worse p99, in 14 runs | No |
| Shards yield after every 32 writes | No difference in 10 runs | No |
| Each shard pinned to a core | No difference in 8 runs | No |
| One shard, which leaves a core to the rest | Wide p99 120 ms at 160,000, against 183 | No: it leaves a hot topic and a storm one core |
| The parallel collector; no concurrent refinement | Within the noise | No |
| Publishers' beat of 4 or 8 ms, not 2 | 51 µs a delivery to 45 or 41; p99 21 ms to 22 or 37 | No: still far from half |
| No compression, with a linger of 40 ms | Mixed held 440,000 for 3 s | No: links and disks need it |
| No compression, with one shard | Wide p99 102 ms at 200,000 | No |

Lingering does little for wide because a connection there gets an event every 100 ms or more near the ceiling, so few can share a write inside the limit. Twice NATS needs a cheaper event, and compression is the largest part of one.

## Wrong guesses

- That priority would beat an explicit wait. It did not lower the p99, perhaps because one shard then falls behind the other.
- That the hot topic's slow fan-outs were both shards on one core. Pinning did not remove them, and their cause is not known.
- That single publishes were limited by CPU. The publishers' loop polled 32 sockets and then rested for 2 ms, so it stopped at 15,000 a second with a core to spare. Reading every ready socket gave 31,000 to 38,000.

## Other inputs

0.1.1 against this design, before that last fix. Only single publishes stood out.

| | 0.1.1 | Now |
|---|---|---|
| Event streams, 6 topics each, µs a delivery | 30 | 28 |
| WebSockets, the same | 25 | 27 |
| TLS and tokens, wide, µs a delivery; KiB a connection | 65; 16 | 65; 15 |
| 10,000 topic switches and 500 reconnects a second, cores | 1.04 | 1.13 |
| 64 KiB events, µs a delivery | 141 | 142 |
| 60,000 publishes a second in arrays, cores | 0.80 | 0.81 |
| History, thousand calls a second: 100 events; none | 28; 143 | 23; 118 |
