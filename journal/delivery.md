# Delivery: turns, tails and threads

## The problem

A socket write costs 11 to 15 µs here, whether it carries one frame or eight, and that is more than all else that happens to a delivery. So the design must count writes. It must also give a stalled reader no queue, and join a replay to live events with nothing lost or repeated.

Figures are from one replica on 2 cores of a busy shared machine, one run each unless a range is given.

## A subscription only ever sends the event after its cursor

New events are not pushed to connections. They go on a short tail, one for each topic, and the topic's subscribers join a line. When a connection's turn comes, it takes all that it lacks, on all its topics, in one write. If the tail no longer has the next event, the same cursor reads the log.

| Instead of | Why not |
|---|---|
| A queue for each connection | It grows with a stall, and needs a second path for replay |
| Buffering live events during a replay, then merging | The seam is where events get lost |
| A flush timer | It adds its delay when idle, and is too short under load. The line is as long as the load makes it, and events [linger](sharing-writes.md) only when CPU is short |

With 10,000 viewers of one topic, a delivery costs 16 to 19 µs at 20,000 a second, and 2.0 µs at a million.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| Tails can be kept for a second | At 80,000 events/s they outlived young collections: 45 ms pauses, and 0.13 core in collector threads | A tail goes as soon as nobody is behind it: 0.05 core |
| 512 reads in flight is enough | Cold reads share work only if they wait together | Any number wait. The pages that have come are what is bounded |
| One line will do, if replays start slowly | Viewers who stayed had a p99 of 500 to 750 ms in a storm of 15,000 | Live turns have their own line, and sockets are polled 32 at a time |
| That would be the end of it | Their p99 was still 200 to 540 ms, and so was the publishers'. Requests waited in epoll's ready list, behind thousands of closes | Publishers' connections move to a loop of their own: 25 to 65 ms, against 20 when calm |
| A backlog is as old as the moment it began | A restarted replica told a reader 1.6 s when it was 11 s behind | It is as old as the home's standing then, or unknown |

## Wake-ups

On these virtual machines, waking a thread costs more than reading a request. At 1,700 requests a second, the publishers' loop and the core each woke about 3,000 times a second. The loop now works in 2 ms beats while three or more publishes overlap.

| 40,000 single publishes/s, three replicas | Cores in all | Ack p50 / p99 |
|---|---|---|
| Woken for each | 2.88 | 4.6 / 72 ms |
| In beats (chosen) | 2.49 | 7.4 / 24 ms |

The p99s are within the machine's noise; the cores and the p50 are the trade.

## Tried, and left alone

| Change | Gain | Why not |
|---|---|---|
| 10 ms between batches, not 3 | 45 to 36 µs a delivery, with two viewers a topic | It adds 11 ms to the p99, which ranks above CPU |
| No compression in a cluster of one region | The core thread falls from 0.64 to 0.33 core at 80,000 events/s | It would flatter a one-server benchmark, and triple the disk |

Half of a peer's CPU is out of reach where each topic has few viewers. The write alone is a third of what they spend, and Lantern also compresses, indexes and fsyncs each event.
