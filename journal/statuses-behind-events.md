# Statuses go behind events, and a full port takes few newcomers

## The problem

Traces of 63f87256 on 40 real hosts put 63% of the slowest 1% in the port's line when ten hosts starved, and 16% otherwise. They showed two causes.

- **Statuses.** A calm replica sent 12,000 a second beside 19,000 events, in 23,000 writes. A home's lag is its stalest lane's, and kept crossing 1 s. Each crossing is a write to three viewers in four. Bad news put them all in the live line in one tick, ahead of every later event.
- **Starved hosts kept their viewers.** Three were unready for up to 27 s with lines of about 2 s. Viewers left only at 1 s over a limit, which was twice the neighbours' lag once that passed 1 s. Inferred, from the statuses: on those hosts it often did.

## What changed

| Change | Rule |
|---|---|
| Good news shares a write, [since taken back](#good-news-taken-back) | A thread gives it 160 writes a second. Other viewers get it with their next write, or in place of the next repeat |
| `StatusLine` | A viewer with only a status or a seal waits behind events, and leaves at a pace that would take the whole thread in 400 ms |
| A full port takes few newcomers | While its events wait 150 ms and most other replicas start sockets at once, a thread starts 20 TLS sockets a second. The lobby turns the rest away unread |

## Statuses, on one machine

`bench/viewers/slow-port` ran one replica with 11,000 viewers and 16,000 deliveries a second. Each of three homes was stopped for 1.2 s in every 6. The changes were switched every 12 s within one run, on a saturated machine.

| | Writes a second | With only a status | The port, ms a second | Wait in the port, p50 and p99, ms |
|---|---|---|---|---|
| Neither | 21,800; 21,900 | 8,100; 8,300 | 458; 469 | 30, 307; 32, 226 |
| Good news shares | 18,700 | 4,800 | 425 | 5, 217 |
| `StatusLine` | 20,600 | 6,600 | 460 | 24, 158 |
| Both | 18,900; 17,300 while cold | 4,300; 3,000 | 416; 400 | 1, 186; 26, 397 |

With the process stopped for 55% of the time, neither change could be told from the noise: p99 was 4.6, 5.2 and 2.5 s with both, and 5.1, 3.1 and 3.0 without. In a line of seconds nearly every viewer has an event, so statuses share writes anyway.

## Statuses, on real hosts

The first trial on 40 hosts switched each change every 12 s. Those hosts were quiet, and sent under 600 statuses a second, so no hop's time moved. These are the few seconds in which a replica told over 2,000 viewers bad news.

| Mean of a replica's seconds | Seconds | Bad news | Writes with only a status | Packets that the tunnel dropped | Longest line, ms: mean, median |
|---|---|---|---|---|---|
| No such news | 6,941 | 4 | 242 | Under 1 | 30, 22 |
| Without `StatusLine` | 67 | 8,636 | 7,112 | 118 | 181, 119 |
| With it | 32 | 6,185 | 3,220 | Under 1 | 202, 67 |

So a burst of statuses does overflow the tunnel, and each packet that is lost costs TCP's 200 ms. The seconds come from few episodes, and in most of them nothing was dropped. Whether that explains all of "socket to viewer" is not known: in this run its tail was at a load host with two cores stolen.

## Shedding by the line: built, and taken back

An unready port sent away a tenth of its viewers a second for each 500 ms by which its line was over 1.3 s. After 10 s of being slow, that limit was 400 ms. [The patch](statuses-behind-events-shedding.patch) is kept.

It won in the simulator. This is one seed of each scene, with 176,000 viewers. Its usual lag is low, so the old rule works there as it did not on real hosts.

| The line that is borne | `quarter`: worst 5 s, s | Its last 10 s | Sent away | `wander`: worst 5 s | Sent away |
|---|---|---|---|---|---|
| As in 63f87256 | 1.48 | 1.28 | 240 | 1.60 | 1,065 |
| 500 ms from the start | 1.17 | 0.69 | 2,960 | 1.46 | 15,865 |
| 1 s, and then 400 ms | 1.37 | 0.82 | 2,655 | 1.50 | 7,110 |
| **1.3 s, and then 400 ms** | 1.39 | 0.72 | 2,815 | 1.45 | 3,265 |

The last row also had other changes of that hour, and a later build without the rule sent away 990 and 3,080. Well hosts were no later in any row, and nothing was refused. The shorter limits gain little where the noise moves on, and move up to 15 times the viewers.

It lost on real hosts, in one run with no control. For 9 s after ten hosts starved, the old rule sent away about 1,500 viewers a second. At the tenth second the new rule began, and the total rose to 4,000.

- **The closes fed the line.** One starved port was making 10,800 writes a second, and was level. While it shed, it made 3,600 with the same processor time. The old rule then took over, and left it 730 viewers. Three such hosts had their worst delays just then. Inferred: the simulator prices a close too low to show this.
- **The handshakes filled two well hosts,** which had two thirds of the well hosts' tail. Both had slow processors, and were the emptiest, so the balancer preferred them. One of them led a lane. It took about 100 viewers a second, and by estimate those were half of its port's time. The lobby already started fewer sockets between turns, but never fewer than one for 128 turns. That is why it now goes by the clock when others have room.

Both hosts' lines had begun to grow before that second wave, so shedding was not the only cause.

## Good news: taken back

Letting a return to `live` wait for the next write saved a seventh of the writes while homes flapped. But it could come 2 s late, and the contract has a status on each change of state. The manual had gained a sentence to allow that, which is a weaker promise. A viewer that is not live is now told at its review, as before, and skips `StatusLine`. [The patch](statuses-behind-events-good-news.patch) is kept. The first two trials on real hosts had it.

## Beside 63f87256

The second trial ran each build once, on the same 40 quiet hosts. The new one also had every other change of the day, so no row is this entry's alone. The lobby's rule was never timed by itself.

| | 63f87256 | New |
|---|---|---|
| Ten starved: p99, and on well hosts, ms | 966, 619 | 797, 556 |
| The port's line then: p99 in ms, and share of the slowest 1% | 562, 55% | 382, 53% |
| Viewers dropped then | 0 | 6,209, nearly all by one starved host |
| In the cut, the median replica: longest line in ms, and packets dropped a second | 24, 111 | 8, 0 |
| The cold start's longest line, ms | 129 | 157 |
| A storm: until 99.9% were back, s | 7.7 | 8.2 |

The line of a starved port is still half of the tail. What stands in the way is the price of a write, which only fewer viewers lower, and the price of moving them.

## Wrong guesses

- **A starved port is best emptied sooner.** It cannot afford the closes, and its neighbours pay for the handshakes.
- **A late port wastes work.** In a profile of one, `send` was 41% of the port's threads, sealing 12%, and reading sockets 14%. Statuses and reviews together were 6%. It already writes once for all that a viewer is owed, and encodes each status's opening once. Only fewer viewers shorten its line.
- **The port is why viewers are level 5 s after the lanes.** In the heal with no pace, copies waited 4 s at p99 to be sent to keepers. The port's line was 0.4 s, and its wait for a review 0.7.

## Not built

| Idea | Why not |
|---|---|
| Stay `lagging` for longer, so that the state flaps less | The API says when it ends |
| A shorter least timeout for TCP on viewers' sockets | Real clients delay their acknowledgements by 40 to 200 ms, so lone events would be sent twice |
| A higher priority for the port's threads | It needs privileges, and wins nothing from another tenant |

## What it costs

Among thousands of viewers, the first `lagging` may be told 400 ms later. Up to 32 viewers of a thread wait for nothing. A viewer who dials a full replica may wait 3 s there, or dial again. A starved host still keeps its viewers until they lag 1 s over the limit.
