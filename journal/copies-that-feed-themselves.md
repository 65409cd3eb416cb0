# Copies that feed themselves

## The problem

With [two lanes on 40 real hosts](how-many-lanes.md#two-lanes-on-40-real-hosts), the large region's own home refused about half of its publishes for 50 s, and recovered only when viewers left. Its hosts' samples show why. They count a tunnel's bytes more than once, so only ratios mean anything.

| | A leader's host sent, MB/s |
|---|---|
| In good stretches, with its six copies | 85 to 100 |
| In the first 25 s, in the storm and while healing | 150 to 490, which is 10 to 33 copies |

A follower that was 200 ms late was sent to directly, and was sent again all that it had not acknowledged. On hosts that are short, many are late at once. Their copies filled the leader's network, which made more of them late. [Batches in flight](batches-in-flight.md) multiplied what was sent again. 0.7.0 has the same loop, with a quarter of the bytes.

## The change

A lane that takes 256 KiB in a second is heavy. Other lanes work as before.

- A late follower of a heavy lane stays with a forwarder.
- A slow forwarder is replaced, but what it holds is not sent again while it lives.
- The new way may then overtake the old. A follower used to refuse such an append, which had its leader send everything again. It now keeps it for up to 400 ms.

A budget of bytes for direct copies was considered, and not built. Followers that it starved would have had no way back into the tree.

## What it gains by itself

The simulator reproduced the collapse once each host's network had a cap. This is a home of 40, with 1.5 MB/s in one lane and networks that carry 14 copies. Threads wait up to 30 or 60 ms, a fifth of the hosts four times as long, and the lead is handed over halfway. Each cell has those two runs.

| | Before | After |
|---|---|---|
| The leader's copies, in its worst second | 44, 36 | 6, 6 |
| An acknowledgement's median, in the worst second, s | 4.5, 4.2 | 0.30, 0.53 |
| Requests that failed, of 1,200 | 370, 199 | 0, 0 |

With waits of 100 ms and networks of 10 copies, it sent at most 9, and 62 requests still failed after the handover. `HeavyLaneTest` has a smaller scene of this kind.

## What it costs

| On a heavy lane | Before | Now |
|---|---|---|
| A forwarder freezes, and its followers wait | Under 80 ms | Up to about 0.5 s. So do commits, if half of the forwarders freeze at once |
| A forwarder cannot reach one follower | 200 ms | 800 ms |

## A suspected livelock

In that run one lane changed leader ten times in 35 s. Several heirs numbered for seconds and sent half as much as usual, while answers took 3.1 s. A batch is abandoned if any of its proposals passes its deadline, and the next begins with proposals nearly as old. So after such a miss a leader now refuses all that have under a second left. No scene has shown the livelock: `HeavyLaneTest#aSlowLeaderWithALongQueueGoesOnStoring` passes without the change too.

## On 40 real hosts

58ba072e ran once with eight lanes, and has other changes too. It refused 146,000 publishes, and none when calm, in the storm or while ten hosts were starved. In the seconds that were read, its leaders' hosts sent about as much as the median host, so the loop did not start. One sent four times as much for a moment after 13 replicas died.

Those deaths refused 110,000. With 27 left, a commit needs 21 of them, so it waits for nearly the slowest, while each takes 5,500 more viewers. Calm acknowledgements had a p99 of 1.2 s. Several leaders' hosts were full then, with their threads waiting 4 to 6 s in each second, and a request waits for the slowest of eight leaders. Both causes are inferred from the hosts' samples.
