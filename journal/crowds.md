# Spreading viewers, and their reloads

## After a rollout

A rolling restart behind HAProxy left three replicas with 345, 255 and 0 viewers, for good.

| Option | Verdict |
|---|---|
| A longest life for each connection | It needs no counts, but pays for handshakes for ever |
| Always shed above the mean | Viewers that name one replica would be closed for ever |
| Shed after trouble, those who allow it, while it works | Chosen. A minute after the rollout the replicas had 219, 220 and 161 |

The first version gave up as soon as its count stood still. In a model it ended at 220, 300 and 80, since the second replica was receiving the first one's viewers. It now tries four times.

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

## Not solved

One event of 250 KB to 1,100 viewers on a full network makes many reconnect. A fixed limit on sockets that are in a large frame would make distant viewers take minutes. It would have to follow the loss of packets, and was not built.
