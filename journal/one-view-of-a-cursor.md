# One view of a cursor

## The problem

At `2733247` a gateway and a replica could give one cursor different answers.

| A gateway | Because |
|---|---|
| Served events from before a requested reset, under a `head` that included it: 5 to 9% of cursors that raced one | It put a replica's page under its own, later head |
| Reset young cursors as expired | A read did not say when its cursor had arrived, so every wait, retry, move and shared read aged it |
| Stayed in a dead epoch while ready | It took an epoch to be as new as its own first sight of it |
| Refused an event stream with no cursor, for ever | That path never fetched a head |

Every replica of a large region was about to serve most foreign topics through the same code.

## Expiry

| Option | Result |
|---|---|
| A margin of 1.5 s, and a read of one event for any cursor that has waited 0.5 s | What [we had](slices.md#slow-readers). It covers one of the waits, and resumes waited for over 20 s |
| Send the gateway's position in the lane, and judge as of that entry | Not built. A gateway that lags would let expired cursors in |
| Send the time of arrival, and have each lane remember how far it had expired | Chosen. We had thought the memory too dear. It is at most 512 pairs of numbers a lane |

The past is counted back from the newest entry by the lane's own clock. Local times of applying would fail a
replica that has just caught up, which is the one that a gateway has just moved to. The reads of one event went.

## The head and the reset

| Option | Result |
|---|---|
| Pass the replica's page on as it is | One view, but a gateway's `head` would go back after a move, and it would forget a reset that it had passed on |
| Send the last reset with each head | Not built. Replicas of the release before do not, and a gateway must be right with them too |
| Raise a page's head only across events that the gateway saw pass | Chosen. It needs no message. A page that a jump has overtaken is asked for again |

A replica had the same fault in small. It accepted a cursor from a topic's tail under the index's head, which could
already include a reset that was on its way to the tail.

## Epochs

"The replica that heard the home last wins" is wrong: a replica's lag is that of its stalest lane, so one in the new
epoch can seem staler than one in the old. A replica now says how long its epoch has lasted at least, and the gateway
leaves it for any replica that has heard the home since it began. After a restart a replica knows only a few seconds
of that, so then the gateway may still wait for the home.

## A resume beside a flood

15,000 viewers of one project want 1 GB/s from a process that has one core. Another project resumes five times a
second. Each row is one to three runs on an 8-core virtual machine, and adds to the row above.

| | A gateway: resumes, p50 and worst | Its live events, worst | It wrote, MB/s | A replica: resumes | Its live events |
|---|---|---|---|---|---|
| `2733247` | 16.6 s, 29 s; 113 of 125 reset | 28 s | 117 | 9.9 s, 20 s; 14 reset | 17 s |
| Heads and first pages overtake, and projects take turns | 43 ms, 0.4 to 0.5 s | 3.1 and 29 s | 315 and 78 | 43 ms, 0.9 and 3.8 s | 10 and 11 s |
| A round of turns is bounded in bytes, and overdue live events overtake | 40 to 45 ms, 0.13 to 0.21 s | 1.5 to 1.7 s | 76 and 170 | 17 to 23 ms, 0.7 to 1.8 s | 0.7 to 1.0 s |
| Tails last as long as the line | 19 ms, 0.6 to 2.2 s | **8 to 18 s** | 446 to 523 | 22 to 35 ms, 0.2 to 1.2 s | 0.6 to 0.8 s |
| A busy port may add only 1 s to the lag | 25 to 37 ms, 0.12 to 0.18 s | 1.6 s | 167 to 277 | | |

The fourth row was a wrong guess by itself. Pacing had been failing by luck: once the flood's viewers fell into reads
the port no longer looked busy, and the stream ran free. With pacing that worked, the gateway wrote four times as much,
and held every client to the flood's speed. The last row gives half of that throughput back for the others' sake.

Nine resumes in ten now take under 75 ms on a gateway, and under 70 to 160 on a replica. The worst do not reach the 100 ms that we wanted. On the replica a
profile shows the port's two threads with 12% of the core each, beside publishing, indexing and the compiler, and a
resume needs several rounds of them.

Beside 150 slow replays, resumes took 8 ms, and 38 ms at worst.

## One cache of events

Each replay thread had its own, so a topic's viewers read the log up to four times. With one for all it is twice
again. At first an old cursor then met its own try on another thread, and had its events cached as if others wanted them.
