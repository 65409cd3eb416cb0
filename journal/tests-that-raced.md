# Tests that raced

## The problem

A commit passed CI, and then failed it on another machine. Three other tests had each failed once, untraced.

## How to find one

Run the test many times on three cores, beside a busy loop for each. To widen rarer races, move a tenth of its threads to `SCHED_IDLE` every 20 to 120 ms. For a suspected window, put a sleep into it.

| Test | Cause | Remedy | Shown by |
|---|---|---|---|
| `GreedyClientsTest`, the long pipeline | The test. Its greedy connection had come to move to the publishers' thread, and `TCP_DEFER_ACCEPT` hid its silent crowd. So it timed two threads against each other, and no longer saw the turns at all | All callers wait for one held thread | It failed 34 runs in 60. Now 8 requests go first in each of 250 runs, and 300 with the turns taken out |
| `residency.test.ts` | The server. Its core dropped a barred home before its port knew. The home had stopped sending seconds before, so the port could take it for unheard, and end subscriptions with `not_ready` | The port is told first | With 7 s between the two, and the home's answers about revocations ignored, it failed in the same way. With the fix it passed |
| `LoggedSettingsTest`'s restored home | The server. `ConfigPoll` took a digest that had gone from A to B and back for one that it had already asked about | It counts changes | A unit test |
| `seals.test.ts` | By reading: a refused publish has no cursor, which passed for a new epoch | Each publish is repeated with a key until it is stored | Not reproduced |
| `console-faults.test.ts` | By reading: a restarted region had 3 s to be `live`. The bug that it guards never cleared by itself | It waits as long as other steps | Not reproduced |

## Wrong guesses

- **The acceptor was late** in the pipeline test. It runs on the subscribers' thread, which the test believed it held.
- **A slow gateway** gave `not_ready`. It keeps the home's last age, so 8 s of delay changed nothing. Nor did 6 s in the replica alone, since the home still answered for its revocations.

## `StalledReadersTest`

It failed once at idle priority. Six busy loops a core did not make its two slowest cases fail, nor did stopping the whole JVM for 0.6 s in every 1.3 s. A sleep of 0.7 s in every eighth write of the spill file did, and showed three causes in turn. A fourth was found by reading.

| What depended on the scheduler | Now |
|---|---|
| After 500 ms the server takes the disk for hung, as it should, and closes readers | The port's tests give the spill file a clock that stands still. `SpillFileTest` checks the 500 ms on a clock that it sets |
| A reader that waits for the disk counts as a laggard, but has begun no frame. So the expiry could bring it a reset and no event | That case first waits until every reader has 10,000 bytes unread |
| With a disk that fails, a reader could be closed while others were still being stalled. The wait for 12 laggards then never ended | It waits until every open connection is a laggard. With the sleeps, 11 and 7 were left |
| A small frame had to arrive before a slow disk had done 25 writes, which is 2.5 s | The disk finishes no write until it has arrived. The case fails if large frames do not wait |

All 14 cases passed beside four busy loops a core. The slowest took 21 s of its 60.

## `SickReplicaTest`

It failed once with three clusters on three cores. A replica is starved only if its host withholds 2.5 times as much as its neighbours' do, so none can be while they lose 40%. Beside four busy loops a core, the stopped replica was not sick within 90 s. That verdict is right, and `SlowHostTest` requires it.

The test now starts its replicas under `nice -n -20`, and its steps, limits and assertions are the same. Both cases passed in four runs, beside 0, 4, 4 and 6 loops a core. The stopped leader's took 8 to 14 s.

That needs root, and does nothing against a hypervisor or another scheduling group. Skipping the test when the neighbours are starved was rejected, since a bug that made all replicas look starved would then pass. The case of three crashes must still ask for the status within the 8 s of probation.

## A judge's gap

`Crossings` counted a piece as a region's first copy though it reached a replica that was barred from its home. A `settings` seed barred a region for two seconds while its lane was empty, and the later fetch passed for a second copy. Such a piece now counts as lost.

## A gateway that never connects

One was seen on starved cores, with a region of one replica, and has not been reproduced. By reading, `Failover` hangs up a new link that has brought no status within 1.5 s, and dials again. A gateway whose every handshake takes longer would never have a source. The link in use is allowed 5 s, and a first link could be too.

## A spike that was no longer one

`slow-disks.test.ts` required a 429 in the first two seconds of its spike. Once doors heard their leaders' queues, the home stored nearly all of the 45 MB a second that a busy machine could offer: 0 to 20 of 200 requests were refused, and two runs in four had none. The spike now grows, by bursts, until one is refused. Six runs passed, and one of them needed the bursts.

## A handler that came too late

`KeptBytesTest.aPublishThatOutlivesItsConnectionDoesNotKeepIt` failed once in a full run, having seen no socket. It added its handler to the listener from the test's thread, and Netty then skips that handler until the loop has taken it up. It now adds it on the loop, and waits.
