# Idle lanes

## The problem

An idle lane got a no-op entry every 100 ms. Each cost every voter an fsync, and every keeper in every region a copy and an apply. Those entries did four jobs. They showed followers that the leader lived, bounded `lag_ms`, moved the lane's clock, and probed the disks.

## Options

| Option | Verdict |
|---|---|
| A lease by the clock: followers promise not to vote, and the leader vouches for the present moment | One message a beat in place of two. But a follower now votes at once when its leader's link closes, and would have to wait out its promise. The vouched time is also the proof by which a region drops a lost history, so it must not rest on clocks. Not built |
| Rounds, with each result sent in the next round | As few messages, but every lag grows by 100 ms. Not built |
| **Rounds, with each result sent at once** | Chosen. It is Raft's read index, and the messages are those of a no-op entry |
| No entries at all while idle | Expiry, erasure, keys and seals all go by the lane's clock, and only a write finds a disk that hangs. One entry in 500 ms keeps them all, and stays within the noise that the relay allows between two copies' clocks |

## What it gains by itself

The median idle replica of 32, in cores, with the quick compiler. Each figure is from one run of `bench/lanes`.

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

## Not built

- Forwarders that gather acknowledgements.
- Preparing the next batch while this one syncs. Numbering would then read state that has not committed.
- Waking the rollback guard less often. A process that is killed would then leave a guard that lags, which is less safe than today's.
