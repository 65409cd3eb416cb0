# One plan for the heap

## The problem

Each buffer had a limit that was a part of the heap, and nobody had added them up. For a heap of 512 MiB they came to about three times the heap. No run had filled them all at once, but nothing said that none could.

Adding them up found more than the formulas showed:

- The pages of replays could take seven times the budget for tails, from which they were derived.
- Requests that wait for a read were limited by count. At their own stated sizes, they could take 45% of the heap.
- Several limits did not follow the heap at all: 64 MiB of unanswered publishes, 16 MiB before the spill file, and 16 MiB for each source of a gateway.

## Options

| Option | |
|---|---|
| Clients keep their half, and all the rest shares 35% in proportion to its need at full size | Worked out, not built. A heap of 512 MiB would get 5 MiB for its clients' unanswered publishes, where one request may have 4. Backlogs need so many seconds of traffic, whatever the heap |
| One pool that every buffer draws on | Not built. It wastes nothing, but a flood of one kind would starve the log, and each owner would need a way to give memory back |
| Each budget has a share and a most, and clients get the rest, but at least a quarter | Chosen |

A gateway has no log, so it has a plan of its own, in which clients keep half at full size. The budgets for runs and for windows are now divided among the lanes that a replica keeps, and not among all lanes. In a region of 40 that makes them go 2.5 and 4 times as far.

## What it costs

| With 8 GiB | Before | Now | A replica of 16,000 viewers needs |
|---|---|---|---|
| What clients keep | 1.6 GiB | 780 MiB | 110 MiB |
| Sockets with no TLS | 400,000 | 230,000 | 16,000 |
| Reads that may wait | 1.6 million | 240,000 | 96,000 if all return at once |
| Topics that gateways and other columns watch | 4.4 million | 900,000 | Under 100,000 |
| Topics that it watches in other columns | 2.2 million | 170,000 | Under 96,000 |
| A run, in a region of 40; of under 16 | 4 MiB; 4 MiB | 3 MiB; 1.2 MiB | |
| A window, in a region of 40 | 8 MiB | 8 MiB | |

The needs are worked out from the sizes that the port counts. No replica was run at full load for this. A region of few replicas behind many gateways loses most, and should give its replicas more memory.

A small heap has one thread of the port for each 128 MiB, where it had one for each 64. Each thread needs room for two whole requests.

## Measured

Black-box checks on heaps of 512 MiB, where every budget shrank most. All eight of resuming passed, with 15,000 viewers back in 4.1 s. Later the machine was saturated, and both builds missed the storms' limits. They were run in turn on four cores:

| 15,000 viewers have caught up after | 0.5.0 | With the plan |
|---|---|---|
| On replicas | 8.0 s, 6.1 s | 6.1 s, 8.3 s |
| On gateways | 9.1 s, 7.6 s | 7.6 s, 10.4 s |

That shows no difference, and could hide a small one.
