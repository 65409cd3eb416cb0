# Spreading viewers, and their reloads

## After a rollout

A rolling restart behind HAProxy left three replicas with 345, 255 and 0 viewers, for good.

| Option | Verdict |
|---|---|
| A longest life for each connection | It needs no counts, but pays for handshakes for ever |
| Always shed above the mean | Viewers that name one replica would be closed for ever |
| Shed after trouble, those who allow it, while it works | Chosen. A minute after the rollout the replicas had 219, 220 and 161 |

The first version gave up as soon as its count stood still. In a model it ended at 220, 300 and 80, since the second replica was receiving the first one's viewers. It now tries four times.

The second version let each replica keep 20 viewers, or 1%, above the mean. The returning replica lacked all those surpluses at once, and stayed at 34 of its 80 pages. The bound is now on their sum. In one run it had 69 after 45 s; in a model, the median went from 41 to 73.

A client with a list of addresses always went on to the next. So one replica's surplus only moved to its neighbour in the list. After a connection that has lasted, a client now picks any other.

## After a reset

One reset sent every page to the backend within half a second.

| Option | Verdict |
|---|---|
| Every page waits up to 10 s | A board with two viewers would wait too |
| The replica sends resets slowly | It would suit old pages, but they would say `live` meanwhile |
| The reset names a wait | Chosen. 1,000 pages loaded over 5.4 s, at most 213 in a second |

## At a proxy

Viewers could take every connection of nginx or HAProxy. A second listener for publishers would have changed their address, so both files now cap viewers. With nginx's stock 768 connections and 500 viewers, 300 got in and all 20 publishes passed.

## One large event

One event of 250 KB went to 1,100 viewers through 100 Mbit/s, with a queue of 1,000 packets and BBR. That needs 22 s. Another project had 200 viewers on the replica. Half of the first and three quarters of the others reconnected, since their pings were lost again and again.

A fixed limit on sockets that are in a large frame would make distant viewers take minutes. So the limit counts only copies that are new or losing packets.

| Limit for each topic and thread | Seconds | Reconnected: its own; the others' |
|---|---|---|
| 8 MiB, with loss told by packets sent again | 77 | 585; 182 |
| 8 MiB, with loss told by TCP's state | 33, 33 | 400, 367; 95, 23 |
| 1 MiB, and what was lately sent without loss | 31 | 0; 0 |
| The same with 0.5 MiB, and a shorter memory or a longer doubt | 31, 32 | 0; 0 |
| **1 MiB and that, after a first 8 MiB** | 27, 27, 27 | 0, 0, 1; 0 |

The first saw no loss, because a packet that the host's own queue drops never counts as sent. The second still had over 100 transfers going, and the queue dropped 40% of what it was offered. The third began with four copies, so in a test 100 slow readers took over 2 s to start. The last starts 32 at once.

**Cost.** A crowd's large event starts in steps, about doubling every 300 ms or every transfer. That was not timed on a fast network with distant viewers. Many topics that each have a large event at once are not held back together.
