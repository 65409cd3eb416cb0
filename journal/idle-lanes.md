# Idle lanes

Rounds of heartbeats were built, in the commit "Keep an idle lane fresh with rounds of heartbeats", and taken out again in the next commit. They save a tenth of an idle replica's cost, and some failures are then noticed later.

## The problem

An idle lane gets a no-op entry every 100 ms. Each costs every voter an fsync, and every keeper in every region a copy and an apply. Those entries do four jobs. They show followers that the leader lives, bound `lag_ms`, move the lane's clock, and probe the disks.

## Options

| Option | Verdict |
|---|---|
| A lease by the clock: followers promise not to vote, and the leader vouches for the present moment | One message a beat in place of two. But a follower now votes at once when its leader's link closes, and would have to wait out its promise. The vouched time is also the proof by which a region drops a lost history, so it must not rest on clocks. Not built |
| Rounds, with each result sent in the next round | As few messages, but every lag grows by 100 ms. Not built |
| **Rounds, with each result sent at once** | Built. It is Raft's read index, and the messages are those of a no-op entry |
| No entries at all while idle | Expiry, erasure, keys and seals all go by the lane's clock, and only a write finds a disk that hangs. One entry in 500 ms was kept, which is within the noise that the relay allows between two copies' clocks |

## What it gains by itself

The median idle replica of 32, in cores, with the quick compiler. Each figure is from one run of `bench/publishing/lanes`.

| Lanes | Before | With rounds |
|---|---|---|
| 8 | 0.315 | 0.282 |
| 4 | 0.268 | 0.237 |
| 2 | 0.203 | 0.190 |
| 1 | 0.158 | 0.138 |

Four fifths of the entries went, and a tenth of the cost. The guess had been a third. Messages and wake-ups are the larger price.

## Lag in another region

The relay had passed freshness on with each entry. With fewer entries it waited for its own timers. These are simulated figures for an idle lane, in ms beyond the link's length, in two seeds.

| | Mean | Worst |
|---|---|---|
| Before | 263, 234 | 321, 295 |
| Rounds, with the relay looking only on its ticks | 252, 224 | 378, 339 |
| The relay looks as soon as a round ends, and wakes its senders | 191, 188 | 321, 288 |

## What else had relied on the entries

- A leader finds a dead forwarder by its followers' late acknowledgements. So it now times rounds too.
- Elections are more patient where commits are slow, and replicas measure that by the vouched time. Quick rounds would hide slow disks, so a lane rests only after a quick commit.

## Why it was taken out

Its own scenarios passed, but for one that was never run, nor were its five mutants. These others failed:

| Scenario | What it showed |
|---|---|
| `PartialReachTest#aLeaderWhoseFollowersCannotWrite…` | Rounds go on while the disks hang, until the next entry. The 503 that is promised from 2 s on came 334 ms late |
| `SlowHostTest#itHasNoDutyFromFiveSecondsOn…` | A starved host still had three duties after 5 s, and had none with rounds turned off. Hosts are timed by the entries that they apply |
| `PullerTest#aRollingRestartSendsNoSecondCopy`, `HandoffTest#anOrderThatCrosses…` | The first took 3.6 s, against a limit of 3. Not traced. The suspect is a fence, which waits for an entry that has yet to be written |
| `CrowdedDiskTest#aFullHomeFreesItself…` | Its set-up needs no-op entries to fill a disk in a given time |

## For a next attempt

1. Keep apart two times that are now one: when the leader last led, which bounds lag, and when the home last stored something, which decides the 503.
2. Time a host's workers with a probe of their own.
3. Let a fence lie at the end of an idle lane.
4. Send one round for all the lanes that a replica leads, since messages are the larger price.

The relay's part should stand alone, and may take tens of milliseconds off every lag. It was not measured without rounds.

## Not built

- Forwarders that gather acknowledgements.
- Preparing the next batch while this one syncs. Numbering would then read state that has not committed.
- Waking the rollback guard less often. A process that is killed would then leave a guard that lags, which is less safe than today's.
