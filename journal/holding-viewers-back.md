# Holding viewers back ends

It replaces most of [room for peers](room-for-peers.md), and of [stalls that pass for a full network](stalls-that-pass-for-a-full-network.md).

## The problem

In traces of one region of 40 real hosts, holding back was 48% of the calm tail and 32% of the heal's. No network was full. Hosts that lost time dropped packets in their tunnels, which began a limit. One replica held back for 68 s, while its limit rose to 1,400,000 MB/s.

- **It began** because it went by the whole host's resends, and some link among 39 had always had one.
- **It did not end** because each thread compared its own clock with a time that another thread had set, so somebody always seemed to wait. That is from reading.
- The device counters behind it were also wrong on stacked devices and slow cards, and could not tell a vanished viewer from a full network.

## The options

All runs are on four cores of a saturated machine, once each unless a cell has several figures. The hot topic wants 1.5 times a cap of 20 Mbit/s, with 50 ms of queue. Its figures are a quiet project's.

| Design | Hot topic: failed; elections | With 5 ms of queue | Behind nginx on each host |
|---|---|---|---|
| 0.8.0 | 0; 0, by its own journal | 0; 0 | 0; 0 |
| [None at all](holding-viewers-back-none.patch), 848 lines less | **149 of 533; 62** | | |
| A queue on every connection, and their states of recovery. The limit rises ever faster | 29; 19 | | |
| The same, doubling each second, and cut once for each queue | 3; 9 | | |
| Also cut as an overflow begins, and held during a queue | 0; 0 | **37; 34** | **19; 0** |
| Recovery on both sides counts with no queue | | 108; 65, and 79; 51 with a slower rise | |
| Counts of resent packets in place of states | 0; 0 | 1; 6, then 0; 0 once the counts began before the event | 0; 0 |
| Peers and viewers must each lose 10% | 0; 0 | 14; 0. One replica's peers lost 9% for 30 s | 0; 0 |
| **Chosen:** peers' losses only confirm the viewers' | 0; 0 | 0; 0 | 0; 0 |

With slow counters, the chosen rule had no election in three runs, and two in a fourth, at a load average over 200.

Two more were not built. No fixed bound on bytes in flight suits both 20 Mbit/s with 125 kB of queue and 10 Gbit/s over 100 ms. A cloud's cap ignores packets' marks.

"None at all" ran behind a switch. Its patch is the same as a deletion, and was only compiled.

## An oversold host

One host of three drops all that it sends for 50 to 250 ms at a time, on a network with no cap. Its 100 viewers' load triples after 30 s. Each cell is their worst p99 of 10 s, and how often a limit began.

| | 15% of the time | 35% |
|---|---|---|
| 0.8.0 | 9.6 s; once, for 40 s | 13.8 s; twice |
| Own connections, and twice the usual rate | 0.45 s; never | **27 s;** once, and it only fell |
| A stall excuses losses with no queue | | 4.4 s; never. 9.1 s; once, for 1.8 s |
| **A stall excuses all losses** | | 6.7 and 1.6 s; never |

What is left at 35% is presumably TCP's own backing off. A third run there gave no verdict: its viewers, which never redial, got nothing for 10 s, and no log was kept.

On 40 real hosts the rule's first version found no overflow in 134,589 looks, and a queue in 2%. Those hosts were quiet, and 0.8.0's rule held nobody either, so **the gain on real hosts was not measured there.** A replica seemed to use 0.04 core more with it. The port's threads did not, and the first two turns, in which the compiler was still at work, both had it on.

## Large events

One event of 250 KB goes to 1,100 viewers through 100 Mbit/s. Each cell is how many reconnected.

| The window empties | Lone replica | Behind nginx | Peers on another network |
|---|---|---|---|
| 0.8.0: as the host sends | 0, by its own journal | 0 | 0 |
| When no connection shows a queue | 615 | | |
| The same, with a smoothed round trip as proof of delay only | 0 | **621** | **521** |
| At once if one viewer is prompt, and otherwise as the host sends | 0 | 0 | 0 in three runs, then 152 on a far busier machine |
| **Chosen:** at once only if no more are late than prompt | 0 | 0, before this step, which it does not use | 0, twice |

So one device counter stays. The transfers under way still leapt from 180 to over 400 in one of the last three runs, for a reason that was not found. Beside 6,000 vanished viewers, those who stayed waited 1.4 s, against 19 to 67 s in the bug's report.

## Wrong guesses

- **That a queue's delay is enough.** A policer has none. Nor is delay harmful by itself: one backup over TCP keeps a queue for hours, and costs peers hardly a packet.
- **That a socket's state of recovery shows its losses.** It stays open while a lost tail waits for its timer.
- **That the smoothed round trip can prove a path free.** A new transfer's still tells of the idle time before.
- **That the first eight sockets of a look are a sample.** They were the front of one burst.
- **That a limit can end the moment that its cause does.** Its backlog then overflows the queue again. With a quick rise, a policer caused elections.
- **That silence among viewers alone is a stall.** On a lone replica the first burst passed for one, and the limit began several seconds late. In two runs of five, most of a quiet project's viewers then got nothing more. Why they never recovered was not found. A stall now needs peers' packets too.
- **That it could be one rule.** Each simpler one failed a scene above that 0.8.0 passes.

## What it costs

- **The server is not smaller:** 55 lines more.
- After a real overflow the limit rises slowly. In the model it has ended 7 s after the network widens.
- On a free network, copies past the first 8 MiB wait for looks, 50 ms apart. Two events of 256 KiB to 100 viewers take up to 250 ms, and took none in the model before.
- A look asks the kernel about each link in the region and 64 sockets, ten times a second. That was not timed.
- Three replicas on one host behind HAProxy share no connection that leaves it. In `full-network/run haproxy large`, 191 to 270 of 600 would have reconnected in four runs, against 96 to 117 in three of 0.8.0. The cause was not found. With no proxy, the same host's hot topic went from 191 and 18 reconnecting to none.
- Behind a proxy on the host, a policer is no longer seen: `policer-behind-a-proxy`. That weakens the promise of room for peers. One lossy neighbour looks the same.
- While another program overflows the queue for over 5 s, viewers get only the floor.

## Tests that changed

The model of the network now gives acknowledgements. I first replaced three tests of stray losses with one of viewers' losses alone. A second reader, a model, found that this hid a regression: with 25% of all packets lost, viewers were 57 s behind after a minute. The three are back unchanged, and a limit now ends once 12 cuts have not helped. With it, the real scene with 5 ms of queue still had no election. The test of slow counters went with the limit's use of them. A calm host is looked at once a tick. The test that nobody waits on a fast network fails, and is marked: `large-copies-wait-on-a-free-network`.
