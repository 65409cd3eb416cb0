# What a delivery and a returning viewer cost

## The problem

On 40 replicas with 11,000 TLS viewers each, the client port's threads were the largest cost: 0.35 to
0.6 core of two. A returning viewer took 3.5 to 5.5 times its floor. The goals were 11 and 13 µs for a
live delivery, plain and with TLS, and 200 and 400 µs for a returning viewer, on a machine whose floors
were 7.6, 8.9, 61 and 215.

**All four were missed.** With TLS a delivery became a sixth cheaper, and a returning viewer about a quarter.
Without TLS only a cold storm gained.

## Method

Figures are from 2 cores of shared virtual machines, over loopback. Their speed drifts by up to two
times within minutes, so `bench/floors/port-floor` ran before each pair of runs.

A storm is `storm.yaml`, played by a small C client: 3,000 viewers stay, and 15,000 return within 250 ms,
each lacking about 24 events. Every event is checked. A viewer's cost is all the process's CPU during
the storm, less the feed's threads, so it includes the live deliveries of those who are back. "Cold" is
a process's first storm. TLS is P-256 with an HS256 token.

## Before and after

One replica at the full feed: 2733247 and b40b339 in turns, three runs each. The new client does not wait
for `authed`. The new build has other work on the replica too. Plain and TLS ran on different machines.
Ratios are of medians.

| | Floor | Before | After | To the floor: before, after, goal |
|---|---|---|---|---|
| A live delivery, µs | 14.3, 13.5, 12.9 | 19.0, 17.0, 18.8 | 17.1, 19.1, 18.9 | 1.4, 1.4, 1.45 |
| With TLS | 12.8, 11.5, 11.2 | 24.4, 24.4, 24.4 | 20.2, 21.2, 19.9 | 2.1, 1.8, 1.46 |
| A returning viewer, warm, µs | 95, 93, 94 | 594, 487, 580 | 478, 605, 607 | 6.2, 6.4, 3.3 |
| Cold | | 1,675, 938, 1,072 | 697, 667, 795 | 11.4, 7.4, 4.1 |
| With TLS, warm | 282, 242, 250 | 807, 1,075, 1,070 | 883, 814, 705 | 4.3, 3.3, 1.9 |
| With TLS, cold | | 1,428, 1,472, 1,484 | 1,093, 1,126, 1,160 | 5.9, 4.5, 2.3 |
| One event to 10,000 sockets: p99, ms (8ec03d8) | 57, 56, 60 | 77, 81, 88 | 93, 101, 76 | 1.4, 1.6, 1.6 |

The plain delivery's ratio is within its goal only because that machine's floor was high: the old build's is too.

On the slowest machine a cold TLS storm could outlast the 10 s that a handshake may wait, so that viewers were
dropped: 4,400 by the old build in its one run there, and 0, 1,989 and 3,019 by new ones.

Two things are worse:

- **Those who stayed had a p99 of 128 to 628 ms in a warm storm, against 87 to 252.** It comes when the heap grows
  during the storm, and first touches of memory are dear. The old build's heap had probably grown in the first one.
  With `-Xms1500m -XX:+AlwaysPreTouch` it was 82 to 136 in six storms, cold ones too. Further runs with a
  growing heap had 1,586 ms and, cold on the slowest machine, 4,134.
- **In the first seconds after 10,000 viewers connect to a new process,** a hot topic's p99 was 188 to 213 ms, against
  125 to 134. The longer training gives the compiler more to do at once, which is the suspect.

Beside NATS and Nchan, with a generator in C, one run on each of two slow machines:

| Lantern to the better peer | b40b339 | 8ec03d8 | Goal |
|---|---|---|---|
| Deliveries a second within 100 ms: wide | 1.18 | 0.82 | 1.5 |
| Mixed | 1.45 times NATS; Nchan never passed | 1.73 | 2 |
| One event to 10,000 sockets: p99 in ms, against Nchan's | 117; 89 | 95; 126 | |
| CPU a delivery at 20,000 a second: wide; mixed | 1.06; 0.89 | 0.95; 1.09 | |
| 10,000 viewers resume | 0.37 | 0.48 | |

Those goals were missed too, and the ratios are where they were. At wide's ceiling, `send` to viewers is 58% of the
process, and NATS makes the same writes. [Sharing them](sharing-writes.md) needs a longer wait than 100 ms allows.

## Each change by itself

A TLS gateway ran beside the build before it, on the same four cores, for three storms. One build's cost
varied by a third from one warm storm to the next, so only what repeats means much.

| Change | A viewer: cold; warm, twice | What else moved |
|---|---|---|
| Seal records straight into the socket (80ce540) | −9%; −9%, −3% | 8.1 writes a viewer to 4.7. A delivery −5, −19 and −8% |
| No references stored in old objects (456e9a1), and cheap reviews (96fe440) | −4%; −3%, −5% | The collector's share fell by a third. That build also had concurrent refinement off, so the gain is shared. A delivery did not change |
| First answers wait for the replay (5a44af5); no leak detector (14300d8) | −12%; −4%, −20% | 4.7 writes to 4.4 |
| Train on storms, full sockets and columns (7ea0450) | −15%; −1%, +10% | The compiler's part of a cold storm fell from 289 µs to 164 |
| The client does not wait for `authed` (b755510) | +7%; +7% (one pair) | 4.4 writes to 4.0 on a gateway, and 3.3 on a replica. Kept for the round trip that it saves |

With 11,000 TLS viewers, 3,700 deliveries a second and no storm, the port's threads took 0.114 core
against 0.143 before. With each page's round trip they took 0.193 against 0.235. One run each, side by side.

On the 40 replicas, Netty's pipeline had been 18% of the port's time, and statuses 8%. What surrounds
a write is now 5%, and statuses 2%. The compiler fell from 0.14 core to 0.06, on other hosts and with other changes.

The training now takes 42 s on two cores, and 870 MiB at its peak where it took 640. The cache is 75 MB.
With a hard limit of 1,024 open files it failed at first, so its viewers now follow that limit.

## What failed

| Guess | Result |
|---|---|
| Wake-ups are dear, so a busy loop should rest 2 ms between them | 1,425 wake-ups a second became 1,010, and the port's CPU changed by −12% and +9% |
| The compiler works so long because it drops cold branches and starts again. `PerMethodTrapLimit=0` forbids that | Its part of a cold storm was 167 and 155 µs, against 168 and 165. Warm, it was higher |
| Less inlining still, and fewer loop passes | The compiler 122 µs against 150, and the port 607 against 525 |
| Huge pages for `malloc`, where BoringSSL keeps its sessions, and for a gateway's heap | −2, −7 and −4%: within the noise, for more memory |
| Netty's delegated tasks, session cache or finalizer weigh on a handshake | 150 to 173 µs without each, against 155 |
| Looking up a batch's feeds in a pass of their own lets the cache misses overlap | 5.4 and 4.8% of the port, against 7.3 and 8.6. But `send`'s share rose by under a point, and a delivery fell by 2% and 0 |

Two were not built:

- **A round trip's answer could wait for the next event.** After 40 ms the kernel acknowledges the
  request in a packet of its own, and a page gets an event only every 800 ms. So waiting adds packets.
- **Session tickets that every process accepts** would spare most of an RSA handshake, and a third of one
  with P-256. Keys derived from the certificate's would cost TLS 1.2 its forward secrecy, and Netty cannot
  issue tickets for 1.3 alone. It needs a rotating secret of its own. The docs advise P-256 instead.

## Where the rest goes

A live delivery is the kernel's `send`, which costs more in place than in the floor, since the socket and its
reader are cold and on other cores.

| Share of the port's threads | `send` | BoringSSL | Reads and polls | Lantern's own |
|---|---|---|---|---|
| One event to 10,000 plain sockets | 90% | | | 10% |
| Plain, six topics a viewer | 73% | | 5% | 22% |
| TLS with round trips, on the 40 replicas | 35% | 21% | 15% | 29% |

Lantern's own part is cache misses: the feed, the subscription, the session, the wire, and an event that
another core wrote.

A plain returning viewer on a warm replica, in a profile of 505 µs, where the floor was 84:

| | µs |
|---|---|
| `send`: 2.5 writes of its own, and 4 live deliveries | 99 |
| Finding 24 events in the index; copying them from the log; unpacking them; the rest of a read | 20; 28; 39; 43 |
| Heads, feeds and watches for six topics, and starting the reads | 49 |
| Encoding frames | 34 |
| Accept, HTTP and parsing requests | 59 |
| Live events' way to their sessions, and the rest of the port | 47 |
| The compiler; the collector | 43; 34 |

TLS adds a handshake, at about its floor, and 15 to 20 µs for the token. No line of Lantern's own is
over 3% of the whole, so each further change would be too small for these machines to show.

A storm also feeds itself. The longer it takes, the more live events go to those who are back, and with
TLS those are a seventh of its cost.

## The post-quantum handshake

On 40 real replicas, a storm's 15 s averaged 1.52 cores of two, which suggested that the port waited for something. It did not. Second by second, the replicas used 1.8 cores for 7 s, and their hosts lost 0.2 more to other tenants. The last 4 s belonged to the ten slowest hosts.

Beyond a calm replica's work, that storm cost about 1,600 µs a viewer: the port 700, the compiler 400, replay 340, and the links between columns 190. The spare processor time was 0.9 core.

One profile of a warm storm, on a busy machine, with browsers' X25519MLKEM768 and a P-256 certificate:

| Share of the port's threads | |
|---|---|
| The handshake's arithmetic | 27% |
| `send`, live deliveries included | 27% |
| Sealing and opening records | 12% |
| Subscribing, starting reads and encoding events | 13% |
| Setting up the socket, and the upgrade | 5% |
| Tokens | 3% |

The server's side of a handshake was then timed alone, in memory. The variants took turns, 1,000 times a round. Each figure is one round's mean.

| | Answering the hello, µs | The rest |
|---|---|---|
| As shipped | 372, 325 | 35, 33 |
| X25519 alone | 205, 194 | 29, 28 |
| No delegated tasks | 340, 321 | 31, 30 |
| No tickets | 354, 356 | 20, 24 |
| Neither, and no finalizer | 387, 320 | 19, 24 |
| No key manager, in another process | 336, 339 | 36, 29 |
| Conscrypt 2.9, where the shipped one took 398 and 426 | 336, 312 | 165, 150 |

None of those was taken. Only dropping the post-quantum exchange would show, at a tenth of a viewer's cost, and it would leave recorded traffic open to later decryption. Handshakes alone take 2 core-seconds of a storm of 5,500, so 4 s on 0.9 spare core needs all else to cost under 300 µs.

In a calm profile of 11,000 viewers, `send` was 52% of the port and sealing 15%. The goal of 0.27 core from 0.35 would need two thirds of the remainder to go, and no part of it was over 5%.

## What the real replicas' profiles showed

Four replicas of 40 were profiled at fba52053, where the storm took 13.9 s. Their profiles named the TLS library's own functions, which the local ones had not. Neither change below has run on such hosts yet.

| Find | Share | Change | Gain by itself |
|---|---|---|---|
| Netty compressed the certificate again for each handshake | 17% of a handshake | It is sent as it is | Answering a hello: 247, 212, 253 µs, against 289, 247, 293, in turns |
| 660 publishers' tokens overflowed the 256 that are remembered | 5.4% of the calm port | A publisher's connection keeps its own | A test shows that the check is skipped. It was not timed |

The first spares only clients that offer zlib, as the generator does. A larger table of tokens was not chosen, since it could fill a small heap.

Sealing was 18% of the calm port, and the cipher itself under 3%. The rest looks like cache misses along the library's pointers. So huge pages for `malloc` were tried again, with `glibc.malloc.top_pad` raised so that they are really used. Two replicas with 8,000 viewers each ran side by side, and swapped cores five times a second.

| `GLIBC_TUNABLES`, with `hugetlb=1` | The process's cores | The port's | Memory, MiB |
|---|---|---|---|
| `top_pad` of 64 MiB | −5%, −8% | −5%, −3% | +111, +111 |
| 16 MiB, and `arena_max=4` | −4%, −4% | −2%, −2% | −44, −24 |
| 64 MiB, and `arena_max=4` | −1%, −3%, −4% | −3%, −2%, 0 | −5, −7, +18 |

None is shipped. The first could pass a small container's limit. With few arenas, the port would share locks with threads of low priority, and that was not soaked.
