# The generator's own delay

**The problem.** In the first full-scale run almost nobody was back in a storm's first 2 s, while the generator's threads were full. One thread dialled 4,000 viewers before it read any socket, so no TLS hello left until the last of them had dialled. Starved of processor time, the generator connected nobody for 6 to 8 s and reported no bottleneck. Its test was the p99 of its timers' lateness, in which a stall of seconds was one sample among thousands.

Its viewers were also easier on a server than pages are. They asked for no heartbeat, waited 35 s for a silent replica, came back within 0.1 s, and put their token in a header. Where a region had as many generator processes as replicas, every viewer of a process began on the same replica, because both were chosen by the viewer's number.

## Where a return's time goes

A profile of the old generator in a storm of 5,500 gave about 750 µs for each viewer, of which BoringSSL had half. Both ends negotiate X25519MLKEM768, as browsers do. In memory, on a busy machine, the second of two passes of 2,000 handshakes gave:

| µs | Client's hello | Server | Client's finish |
|---|---|---|---|
| As negotiated | 152 | 285 | 300 |
| Trusting any certificate | 157 | 290 | 274 |
| X25519 alone | 36 | 167 | 174 |

So a client costs more than a server, and one generator thread cannot outrun a replica.

| Option | Verdict |
|---|---|
| Offer only X25519 | No. It halves the generator's TLS, but it also takes 40% off the server's handshake, which a browser would not |
| Skip the certificate check | No. It saves 5% |
| 64 dials a tick, on one thread | No. An earlier spike took 15.8 to 17.4 s starved, against 11.1 to 13.3 |
| Make the hello while the viewer is away | Built. A browser does that on its own processor |
| Three threads for those who return, each reading after 16 dials | Built |
| Limit the connections that are opening to 4,000 | Removed. Browsers do not take turns, and the limit would count a slow server's time as the generator's |

The three changes were measured only together.

## Old against new

`bench/generator/generator-storm`, with the replica always 0.5.0 on two cores, on a quiet 32-core AMD EPYC. Generators alternated three times. Both asked for heartbeats and round trips. *Starved* is two cores, each shared with two busy loops.

| Generator's cores | | 99.9% back, s | Back in the first second | Longest stall, s | Own share that it reported, s | Said spoiled |
|---|---|---|---|---|---|---|
| 4 | Old | 4.3, 3.9, 3.8 | 5, 5, 6 | 1.4, 1.1, 1.2 | | Never |
| | New | 4.9, 4.3, 3.9 | 610, 794, 890 | 0.03, 0.02, 0.02 | 0.43, 0.36, 0.64 | Never |
| 2 | Old | 4.8, 4.2, 4.1 | 6, 5, 5 | 2.3, 1.5, 1.3 | | Never |
| | New | 4.4, 4.1, 3.8 | 745, 732, 1,023 | 0.23, 0.21, 0.27 | 1.3, 1.7, 1.9 | Always |
| Starved | Old | 13.2, 13.0, 11.9 | 5, 6, 6 | 3.7, 3.2, 3.4 | | **Never** |
| | New | 6.6, 6.2, 5.7 | 534, 884, 859 | 0.16, 0.24, 0.10 | 6.6, 6.2, 5.7 | **Always** |

The old figures in the first second are the ordinary churn.

- **A wrong guess:** that the 2 s before the first return would come off the storm. With four cores the storm is no shorter. The replica takes about 4 s whichever way its viewers come, and it gets through a crowd that arrives in step faster than through one that mixes handshakes with replays. That reason is an inference. The new viewers also send two more frames each.
- **The generator uses more processor time than before.** Over what a calm stretch of the same length took, a storm cost it 4.9 to 5.6 s on four cores, against 1.4 to 3.8. Those figures flatter the old one, whose viewers were absent for longer. A fifth of the new cost is the compiler, and a quarter BoringSSL.
- **Part of the gain when starved is only more threads,** which Linux gives a larger share of a contended core.
- **The reported share is an upper estimate.** Starved, the storm grew by about 2 s, and the generator claimed all 6. On two cores it claimed up to 1.9 s of a storm that was no longer than on four. It cannot know whether the server was idle while it was late. A false alarm costs a rerun with more cores, and a missed one costs a wrong figure, so this was left.

## The compiler's share

The new generator on four cores, under four sets of JVM options side by side, three times. The host was contended, and each set kept the same cores, so small differences mean nothing. Figures are the generator's seconds of processor time.

| | The whole run | The storm's 8 s | A calm 8 s |
|---|---|---|---|
| As it was | 88, 80, 81 | 12.1, 11.6, 11.8 | 7.5, 6.4, 6.3 |
| The first compiler alone | 81, 77, 75 | 14.5, 13.7, 13.6 | 10.0, 9.4, 8.9 |
| **Less inlining, as in a replica** | 78, 70, 69 | 10.8, 10.7, 10.2 | 8.3, 6.5, 6.8 |
| That, and Netty's pooled allocator | 77, 70, 69 | 9.4, 10.6, 10.3 | 8.8, 6.4, 6.7 |

Less inlining was kept. The comparison with the old generator was made before it.

## How lateness is known

| Option | Verdict |
|---|---|
| The kernel's time of arrival, from `TCP_INFO` | Not built. It costs a system call for each read, and works only with epoll |
| All the time that a thread was busy | No. A thread that keeps up is busy too |
| The lateness of the thread's timer, at each read | Built. Timers and sockets take turns, so they wait alike |

Lateness is kept by region, since one starved machine in a hundred is 5% of its region's deliveries. For the same reason, a phase that has untouched pairs is judged against their figure, and not against the 20 s of the pair that was cut.

Each replica's histograms stay in the generator processes until the run ends. Sent at each phase's end, about 8,000 of them would reach the conductor just as a storm begins.

## Many machines

The earlier scripts took a start time, the same for all hosts. If replicas or viewers were late, the phases slipped and the faults did not. Now the conductor fixes the start once every viewer has connected, and tells it over HTTP. Hosts time their faults by that answer, and end when it stops. A fixed time is needed only for link faults, which come from outside.

The sampler ran `ss` and `du` on Lantern's own cores. It now reads only `/proc`, from other cores. The bytes of the peer port went with `ss`, and the host's total stands in.
