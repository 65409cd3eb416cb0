# Gateways that keep nothing

Every replica takes in and stores the whole world's feed to serve a few percent of it, and adding one changes every config file. A gateway is the same client port over a remote `Topics`, `Freshness` and `Publisher`. These were the choices.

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

Each shows as a spare whose lag is 400 ms less. In the first storm on a busy machine, two gateways each moved twice within 1 s by that rule: their own reads held up whichever replica they used. So a gateway with 100 requests outstanding allows 1.5 s to a replica that still answers.

## A long storm

15,000 viewers returned with 9.9 million events to read, to a gateway with a heap of 410 MiB. The machine was shared, so only CPU time and the collector's log can be compared between runs.

| | Collector's share of the gateway's CPU | Promoted by each collection | CPU for a delivery |
|---|---|---|---|
| Every read answered as fast as the replica could | 43% | | 5.0 µs |
| The replica holds pages back while 8 MiB wait to be sent | 35% | 40 MiB, with a full collection every 5 s | |
| Also, a finished read lets go of its page, and only a crowd's pages are kept | 26% | 7 MiB, and no full collection | 4.0 µs |

The guess was that pages piled up. They did, but most survivors were pages that had been sent: a read that had waited for seconds was in the old generation, and even dead it kept its page alive.

A fixed limit on reads in flight would have been simpler than holding pages back. But a cursor that waits in the gateway's queue goes on ageing, and one slow read from a cold disk would hold up recent ones.
