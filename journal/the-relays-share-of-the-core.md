# The relay's share of the core thread

## The problem

The core thread takes 0.30 core of a calm replica's 1.07. Statuses, pings, the relay's ticks and small TLS records were the suspects.

## Where it goes

Milliseconds a second on the core thread, from one profile each of 81d68029 with two lanes a home, on a crowded machine. Much of the code was not yet fully compiled.

| | Two replicas of 20, at 2,000 events a second | Two pullers of 4, at 60,000 |
|---|---|---|
| All | 126 | 157 |
| Consensus and publishing | 34 | 41 |
| TLS records | 15 | 14 |
| Sending and receiving | 11 | 12 |
| Datagrams, with their cipher | 9 | 18 |
| The relay, the plan and the links | 13 | 30 |
| Health | 9 | 7 |
| Sleeping, framing and the rest | 36 | 35 |

No method of the relay takes over 1 ms by itself. Its ticks take 6 and 11.

## Options

| Option | Verdict |
|---|---|
| **Read datagrams into one buffer** | Built. The pool was asked for 512 KiB in every round. A round of one datagram took 121, 139 and 145 µs, against 168, 176 and 186, side by side on busy cores. At 100 rounds a second that is 0.004 core |
| Statuses only on change | They already are, but for a slow beat of 2 s and those who watch a puller |
| Tick a calm follower's lanes less often | It could save about 4 ms, and every change in a neighbour's status would have to bring the tick forward. Not built |
| Keep each lane's list of keepers between ticks | Under 1 ms. Not built |
| Seal a burst of records before sending any | It gained 1.5% in the client port. Not built |

## How far from the limit

The floor for a replica's peer traffic is about 0.03 core, and the rows from TLS to the relay come to 0.05 and 0.07. A turn already makes one write for each connection. So fewer records need fewer partners in a beat: acknowledgements that forwarders gather, and one connection to a neighbour in place of three. Those three keep a backlog from queueing in front of a vote.
