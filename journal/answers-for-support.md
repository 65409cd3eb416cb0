# Answers for support

## The problem

Nobody could say why a user had missed an edit at 10:02. Events had no time, a process showed only how many connections it had, and one that ended left no trace. Nothing counted a project's use, and one viewer's token had stored 38 MB in 5 s.

## Where an event's time is read from

The replay index points at a topic's own bytes in a batch, and the time is at the batch's start.

| Option | Verdict |
|---|---|
| Put the time in each posting | Not built. A posting would grow from 40 to 48 bytes, and the run files would need a new format |
| Read the whole entry, which has a checksum | Not built. A page of 1,000 events could read 1,000 batches whole |
| Always read the batch's first bytes too | Not built. It doubles a storm's reads, for a time that no subscriber is sent |
| Read them only for history, with a checksum of their own | Chosen. It costs 10 bytes a batch |

Version 3 already had a field for the time, but it also costs each series a byte for `keep`. So a batch with a time and no kept value has the new version 4.

A 410 for a `since` that reaches before the oldest event was the first idea. But the times of expired events are gone, so every quiet topic would have answered 410 to "the last minute". The page says `truncated` instead.

## Counting deliveries

| Option | Verdict |
|---|---|
| Take them from how far cursors have moved, when asked | Not built. Each scrape would walk every subscription on the threads that deliver, and resets and watches move a cursor without a delivery |
| An atomic counter for each project | Not built. All threads would contend for a hot board's counter |
| A plain number in the topic's feed, added to the project once a tick | Chosen |

The aim was at most 2% more for a delivery. **The benchmark does not show that it is met.** `bench/viewers/steady` ran in turns on a quiet machine of 32 cores, before (24d3887f) and after (c09a8db0) times, usage and the records of connections were added together:

| | Before | After | Medians |
|---|---|---|---|
| A replica's cores | 1.193, 1.213, 1.210 | 1.209, 1.257, 1.247 | 3.1% more |
| p99, ms | 68, 65, 69 | 63, 69, 71 | The same |
| The whole machine's processor seconds | 1,642, 1,550, 1,520 | 1,528, 1,534, 1,559 | 1% less |

A profile explains only a quarter of that. On a busy machine, with 8,000 viewers and 11,900 deliveries a second, 44 of a replica's 5,929 processor samples were in the new code, or 0.7%. Of those, 18 added deliveries to projects, 11 counted publishes, and 9 noted topics that were left. The profile cannot see the collector's share. The rest may be noise, since the runs after the change differ by 4% among themselves. More runs would settle it. A storm was not timed.

## A million projects

Refusing new projects once the table is full would hide a busy newcomer for ever. So the least busy are added into one row.

One replica with a heap of 1 GiB took one event for each of a million projects. It kept 13,876 rows, and the total of 1,200,300 events was exact. It then held 8,000 connections of six topics each, and kept 1,012 of them when they ended. These times are of 15 requests each, on a busy machine:

| Request | Median, ms | Worst, ms |
|---|---|---|
| A page of usage, with 2 projects; with a million | 7; 21 | 30; 65 |
| `/metrics`, with 2 projects; with a million | 20; 20 | 141; 63 |
| The 25 busiest, from the replica and a gateway | 57 | 713 |
| A user's connections; a topic's 8,000 viewers | 13; 23 | 50; 64 |
| 100 events from a cursor, on the replica; on a gateway | 6; 14 | 41; 303 |
| 100 events by `since`, among 200,000 | 21; 72 | 35; 158 |

## What a connection's record needs

The first design kept only each topic's cursor. That cannot tell "was sent event 2" from "began after event 2", which is the commonest way to miss an edit. So a subscription also keeps its first cursor. The second design lost both cursors on a reset or an unsubscribe, and would have blamed the reset for events that had been sent before it. So a subscription that ends leaves a notice.

A write to a dead socket succeeds for a while. The console therefore doubts an event that was stored within two minutes before its connection broke off.

## Tokens' limits

| Option | Verdict |
|---|---|
| Take any request while the user owes nothing, and let them owe | Not built. No batch would be too large, but any viewer could store 4 MiB through each of 200 replicas, and a debt must be remembered for hours |
| Refuse whatever passes one second's worth | Chosen. A publisher must send smaller batches |

The limit on `topics` was at first not enforced at all: the port did not override the core's default answer. The test on real processes found that.

## Faults of the dev console

- **An edit in a cut-off region showed nothing for 13 s.** A browser may resend a request by itself, so the publisher reports a failure only once no copy can land. The next edit waited behind it, and failed as `aborted`. The board now sends nothing while it is cut off, and repeats a move that was only aborted.
- **`NotYetConnectedException` at the start.** It did not show in 2,000 calls to a dead port, nor in a start of 0.5.0. The proxy's call to a replica had no exception handler until it was answered, and a test that injects the exception there failed. That this was the cause is an inference.
