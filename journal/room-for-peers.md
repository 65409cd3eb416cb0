# Room for peers on a full network

## The problem

One topic of 1 KB events, whose viewers wanted 1.5 times a replica's 20 Mbit/s, caused 67 elections in a minute. It failed 173 of a quiet project's 534 publishes. Nothing held small events back, so viewers' sockets filled the queue that consensus shares.

Large events were paced for each topic and thread, by each socket's TCP state. Under CUBIC that sign was too rare. Behind a proxy the socket is on loopback, and never shows it. One event of 250 KB to 1,100 viewers through 100 Mbit/s made 300 to 648 of them reconnect.

## What tells that the network is full

| Sign | Verdict |
|---|---|
| A socket's TCP state, or its round trip | Blind behind a proxy. Delayed acknowledgements add 40 ms or more |
| A WebSocket's ping and pong | It passes any proxy, but event streams have none. It adds packets, and takes a busy page or load generator for a full network |
| Peers' round trips | A lone replica and a gateway's proxy have no useful peer. A starved neighbour looks the same |
| Marking peers' packets | A cloud's cap is one queue outside the host, and ignores marks |
| A setting for the network's speed | It would be wrong by default |
| **The kernel's counts for the whole host** | Chosen. They take in the peers' links and a proxy on the host, and cost nothing for each write |

Only the last was built. The counts are the bytes that left by the busiest device, TCP's resends less those that proved needless, and the bytes that IP offered and no device sent. TCP does not count that last kind as resent.

## The steps

Each row is one run in network namespaces, on three busy cores. The hot topic's figures are the quiet project's.

| Build | Hot topic: failed; elections; p99 | Packets dropped | Large event, CUBIC: seconds; reconnected | Behind nginx |
|---|---|---|---|---|
| 0.7.0, from the bug's report | 173; 67; a median of 1.5 s | 20% | 24; 398 to 814 | |
| A limit that falls by 15% every 600 ms of loss | 0; 3; 314 ms | 4.8% | 96; 0 | 19; 112 |
| Half the limit while losses last; the host's queue is not loss | 0; 0; 196 ms | 1.0% | 25; 349 | 20; 304 |
| The window grows only while the host sends more | As above | | 19; 0 | 19; 0 |
| The last build | 0; 0; 151 ms | 1.1% | 19; 0 | |

- **A small cut does not end the losses.** TCP's backlog kept the link full for 2 s after it, at 20 to 30% loss. The limit meanwhile fell too far, or was given up as useless.
- **A queue that grows was counted as loss.** Every burst then cut the limit, and the large event took 96 s with no packet dropped.
- **Wrong guess: loss shows that too many transfers are under way.** With the queue in the host, the kernel keeps few packets of each socket there, so nothing was lost until about 500 transfers shared it. By then the window had let all 1,100 begin.

## Three replicas behind a shipped proxy

`bench/viewers/full-network/run` puts the cluster of `lantern init` and a proxy on one host, with the queue outside it. That found two more faults. Each cell is one run.

| Scene | Build | The quiet project's p99, ms | Would have reconnected: the crowd; the quiet project | Packets dropped | The crowd's Mbit/s |
|---|---|---|---|---|---|
| `nginx hot`, 40 Mbit/s | 8405e460 | 7,410 | 185 of 300; 30 of 50 | 23% | 36.7 |
| | The limit starts from the host's rate | 1,140 | 146; 0 | 18% | 36.7 |
| | It starts from this process's share | 208 | 0; 0 | 0.5% | 34.6 |
| `haproxy hot` | The same | 483 | 0; 0 | 1.2% | 34.9 |
| `direct hot` | The same | 154 | 0; 0 | 1.6% | 35.9 |
| `haproxy large`, 60 Mbit/s | 8405e460 | 807 | 274 of 600; 0 | 17% | Not done in 40 s |
| | As above | 895, 749 | 126, 53; 0 | 17%, 18% | Done in 29 s |
| | Judged by rounds that have settled | 1,037 | **19**; 0 | 5.7% | Done in 22 s |
| `haproxy fits`, with 5% stray loss | It starts from this process's share | 284 | 0; 0 | 0.4% | All, with a p99 of 811 ms |

- **Three processes each took the whole network for their own.** Their cuts then seemed useless, and were given up.
- **The first round of a burst seemed to carry 2.5 times the link,** since its losses are seen a round later. Every later round then looked as if the host were sending far less, and the limit was given up again.
- **Left:** each process on a host has its own window, so three start three times as much. That kept this link full for 6 s, and silenced those 19.

## What it costs when calm

A delivery reads one flag and one field more. A look at the four files took 1 to 1.5 ms on a busy machine, so a steady load that loses nothing is looked at once a second, and an idle host never. In one run of 26 real hosts, through a storm, a heal and starved hosts, no limit began. That was before the last two changes here.

## Not mistaking other losses

A wrong limit would delay every viewer, so four rules guard against one. `FullNetworkTest` has the first two.

1. Losses at a rate that was lately safe must last 1 s. A host or a path that stalls for a moment causes many resends.
2. If holding back does not stop the losses, the limit ends, and that share is ignored for a while. In that model, 5% of stray loss cost viewers under 2 s, once.
3. A first limit rises by 15% every 200 ms.
4. A host whose traffic is nearly all loopback is never limited.

## Viewers' own bad links

Those rules were not enough. A tester put 100 of a lone replica's 120 viewers behind a link of 4 Mbit/s, or one that lost 15%. The other 20 fell 46 to 68 s behind in 80 s, where 0.7.0 kept them within 121 ms. Holding back did stop the losses, so the limit took them for the host's.

Resends now count only while a link to the process's own region has had one too. In the same two scenes with three replicas, one run each on a saturated machine, the 20 were at worst 2.2 and 0.5 s late. The limit still began twice in each, presumably since stalled peers resend needlessly. The hot topic then failed no publish of 536, with no election and a p99 of 207 ms. The large event under CUBIC took 19 s, and nobody reconnected.

The price: replicas that share one host talk over loopback, so their links say nothing. The figures for the shipped proxies above are from before this change, and should no longer be expected of that rig.

## Copies that shrink

The same tester sent 200 viewers ten events of 100 KB a second, with deflate and no fault. They fell 7.5 to 18 s behind, and under 0.6 s without deflate. The window took each copy at its full size, and gave back only the bytes that left the host. A copy that is deflated, or a delta, now returns the difference at once. The same scene's worst delay was then 95 ms, in one run. The tester was a model, and [its scripts](room-for-peers-trials.patch) are `office.mjs` and `large.mjs`.

## What it does not cover

- A full link beyond a proxy on another host, or in another network namespace. Peers are safe then, unless they share that link, but a crowd may reconnect.
- Distant viewers of a large event were tried only in a model, since this kernel cannot delay packets.
- A queue of seconds that drops nothing. Small events fill it before any limit begins.
- While a network stays full, the limit passes it every few seconds, and about a tenth of packets are lost for 400 ms.

## The allowance for compression

Deflating, gzip and deltas each had a thread's allowance, which went to whoever asked first. They now share one `Ration`. When it has run out, only the projects that lately had most are refused. The others draw on what is to come, so the total rate is as before.

## Stalled clients

The audit's `pressure` part ran once with the window, with seed 7 on six cores. `undisturbed` held in all 42,677 checks, and no reader was dropped. `pressure-tls` was stopped before it had a verdict. One run that shows no fault finds no cause, so that known issue stays.
