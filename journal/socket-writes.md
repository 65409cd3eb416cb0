# Writing to clients' sockets

Figures are from 2 cores of a busy shared machine, over loopback.

## epoll or io_uring

Both were built. io_uring came in ad78ee9, as Netty's transport behind a system property, and was measured at 224eccd. `bench/floors/socket-floor.c` makes the same writes from C: 450 bytes to each of 10,000 sockets, 20,000 a second.

| µs of CPU | epoll and `send` | io_uring | Runs |
|---|---|---|---|
| A bare write, in bursts of 60 | 14.0, 15.5 | 13.7, 14.9 | 2 |
| A bare write, in bursts of 200 | 14.7, 12.6 | 13.4, 11.3 | 2 |
| A bare write, with a sleep before each | 33.1, 33.7 | 28.5, 32.1 | 2 |
| A whole delivery, `wide`, both servers at once | 53.3 | 55.9 | 1; two more were spoilt by other load |

An earlier pair of runs, made at different times, had io_uring ahead by 43.5 to 56.7. That is more than the system calls cost, so we put it down to the machine.

The guess was that batching system calls would be worth a third. It is worth 2 to 10% of a bare write: in a profile, nine tenths of a `send` is TCP, and on loopback more than half is the receiver's side of it. Against that, an io_uring write finishes later, so each needs a buffer of its own, and runs stalled once connections began to move between loops (497fcd0; not traced). We keep epoll.

## Past Netty's queue

Frames gather in one buffer for each thread, and go to `send` directly. Netty gets only what the socket refused, and with it the job of waiting for room. Systems without epoll hand it the whole buffer, and share the rest of the code. So did TLS, [at first](port-costs.md).

## What a stalled reader holds in the kernel

A small `SO_SNDBUF` would cap a distant client at one buffer for each round trip. `TCP_NOTSENT_LOWAT` limits only what has not been sent. But Linux tests it only when it starts a packet, and first lets the last one grow to as much as 64 KiB.

| 100 stalled readers, five mixes of event size | KiB each, medians by `ss -m` |
|---|---|
| Limit of 16 KiB | 28 to 52 |
| Limit of 4 KiB | 8 to 52 |
| The same, and `MSG_EOR` after each 12 KiB (chosen) | 8 to 24; the most was 28 |

Ending a record at every write was not tried: small frames would no longer merge in the kernel. Netty cannot pass the flag, so TLS connections get the middle row.

It costs a distant client nothing. A replay of 105 MB over a 100 ms round trip took 28.4 and 28.7 MB/s with the limit, and 28.3 and 28.7 without.
