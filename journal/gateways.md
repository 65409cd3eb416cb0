# Gateways that keep nothing

Every replica takes in and stores the whole world's feed to serve a few percent of it, and adding one changes every config file. A gateway is the same client port over a remote `Topics`, `Freshness` and `Publisher`. These were the first choices; [slices](slices.md) have since replaced the failover, the rules for moving and the held pages.

## A head is not at hand

`Topics.head` and `Tap.watch` answer at once, and a gateway cannot know 20 million heads.

| Option | Why not, or why |
|---|---|
| Proxy each subscription to a replica | The replica would hold every cursor and encode every frame, so nothing is shared, and a failover replays for each client |
| Make both calls asynchronous | Every state of a subscription gains a twin that waits for a head |
| **`fetch` before them** | A request waits in its session's queue, where requests already wait. A replica's idle heads on disk use the same call |

## Failover has no protocol of its own

The gateway could have resumed each topic from its cursor, with the new replica merging a replay into its live feed. That is a second place where replay meets live, and a slow gateway would hold a backlog there. Instead it only asks for the heads again. A higher head is a jump, which delivery already answers by reading; a lower one is ignored. A link that backs up is the same case: the replica drops events, and later sends the heads.

So a slow gateway costs its replica 4 MiB of events and 16 MiB of pages. Closing its link would have been simpler still, but a gateway that cannot keep up would then send all its watches again for ever.

## Epochs have no order

The first rule was to trust a change of epoch on the link in use, and doubt it only after a move. The simulator broke that within 16 seeds: a replica that fetches a lane again passes through the lane's old epochs, and took subscribers backwards. Now any change is asked for anew, and believed only from a replica that has heard the home since the gateway first saw the present epoch. A true change costs up to 1 s more.

It also found an older fault. The cursor `0` took the epoch of the moment, and was reset if that changed before its first page came. On a replica that wait is too short to hit.

## One rule for frozen, stalled and partitioned

Each shows as a spare whose lag is 400 ms less. The wrong guess was that a move is cheap. It hands the next replica 60,000 watches, and a read for each topic that moved meanwhile, so one move can cause the next.

| Rule | Run | Result |
|---|---|---|
| 400 ms, always | 3 gateways and a storm, on a busy machine | Two each moved twice within 1 s |
| 1.5 s while reads are out and the replica still answers | 35 gateways, a storm and a dead replica | The replicas' threads were too busy to answer. 560 moves in 30 s, and deliveries fell from 670,000 a second to 6,000 |
| Stay while the replica has work in hand, which it takes 250 requests a turn | 100 gateways, calm | No such chase, and deliveries held at 1.3 to 1.8 million a second. But one pause moved a replica's gateways together, 86 moved in 10 s, and sick replicas then shed theirs onto the others: 35 on one. p99 was 37 s |
| Also, patience grows with the topics, and a sick replica is left one gateway at a time | Not yet run | |

What remains is that every replay in the region runs on five replicas. In the last storm, 750,000 viewers took 55 s on four: about 20,000 reads a second each. Keeping a few seconds of each watched topic on a replica would take a move's reads off that path.

## A long storm

15,000 viewers returned with 9.9 million events to read, to a gateway with a heap of 410 MiB. The machine was shared, so only CPU time and the collector's log can be compared between runs.

| | Collector's share of the gateway's CPU | Promoted by each collection | CPU for a delivery |
|---|---|---|---|
| Every read answered as fast as the replica could | 43% | | 5.0 µs |
| The replica holds pages back while 8 MiB wait to be sent | 35% | 40 MiB, with a full collection every 5 s | |
| Also, a finished read lets go of its page, and only a crowd's pages are kept | 26% | 7 MiB, and no full collection | 4.0 µs |

The guess was that pages piled up. They did, but most survivors were pages that had been sent: a read that had waited for seconds was in the old generation, and even dead it kept its page alive.

A fixed limit on reads in flight would have been simpler than holding pages back. But a cursor that waits in the gateway's queue goes on ageing, and one slow read from a cold disk would hold up recent ones.
