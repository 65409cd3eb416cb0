# A storm on cold code

## The problem

A process's first storm takes up to twice as long as its third. The compiler takes 350 to 750 µs for each returning viewer, and the code that waits for it is slower too. Only [a rehearsal on the real logs](#a-rehearsal-on-the-real-logs) has paid, and it does not solve that.

## Method

One replica had two cores, 5,500 TLS viewers who stayed, and 5,500 who returned lacking 25 events each. A client in C checked every event, and none was wrong. Six or seven arms ran side by side on 32 virtual cores, three times. The host was busy, so compare within a column. `bench/viewers/first-storm` plays a like storm with the project's own generator.

| Seconds until 99.9% were back | First storm | Third | Stayers' slowest round trip, first storm |
|---|---|---|---|
| 0.5.0 | 4.7, 5.1, 5.9 | 2.7, 4.2, 3.5 | 0.61, 0.78, 0.93 |
| With [the lobby](finishing-a-viewer-first.md), revocations and presence | 5.5, 6.0, 6.8 | 2.9, 3.8, 4.5 | 0.12, 0.25, 0.16 |
| That, and a patient queue | 4.9, 7.0, 6.2 | 2.5, 3.8, 4.1 | 0.22, 0.20, 0.17 |
| The queue, and the compiler at nice 19 | 4.6, 5.9, 5.2 | 3.0, 3.6, 3.9 | 0.26, 0.19, 0.21 |
| The queue, and a rehearsal that overlapped the storm | 8.3, 9.9, 12.7 | 3.0, 3.0, 2.4 | 0.18, 0.18, 0.23 |

The second row's first storm is 15% longer than that of 0.5.0. Which change costs that was not traced.

| With only 200 who stayed | First storm |
|---|---|
| 0.5.0 | 5.7, 6.3, 6.7 |
| The queue | 7.1, 6.9, 6.6 |
| The queue and the rehearsal | 5.7, 5.0, 5.5 |

## A patient queue

The JVM raises its thresholds while its compiler is busy, and drops a queued method that has not run for 50 ms. The guess was that a burst's code is therefore never compiled in the calm after it. These options undo both:

```
-XX:Tier4InvocationThreshold=1000 -XX:Tier4LoadFeedback=1000 -XX:TieredCompileTaskTimeout=600000
```

One early run, with a niced compiler and a lighter feed, had a first storm almost as cheap as its second. The table shows no gain from the options alone, so they are not shipped.

## A niced compiler

It gained 5 to 16% above, and 16% in one pair without the queue. It then failed its soaks, each on one core beside a control:

| Soak | Niced | Control |
|---|---|---|
| Beside busy loops and another cluster: the longest wait for a safepoint | 314 ms | 22 ms |
| Beside a build, with the queue and a rehearsal: the third storm | 12.1 s | 7.0 s |
| Nice 10 and a rehearsal, saturated from the start: the first storm | 26.1 s | 18.5 s |

A saturated process never gets its code compiled, and so stays saturated. The last two rows do not part the priority from the rehearsal. Commit 9e81efab has the code.

## A rehearsal

A new process opens a second port on loopback, with throwaway keys and topics in memory. It plays 1,536 returning viewers and as many publish requests to it. Readiness waits for 5 s at most.

At first each wave waited for `live`, and the whole took 24 to 30 s. Waiting for any status takes 10 to 12 s. With that, and 5,500 who stayed, first storms took 4.2 and 3.6 s, against 3.1 in one run without it, on a shared machine.

So it helps only a replica that has had no viewers. It was off unless `-Dlantern.warmUp=true`, and is now removed; 4abd206d has the code. It runs none of the log, the index, replay or consensus. Code that was compiled for its stand-ins is probably thrown away when the real ones come.

## Where a warm storm's time goes

One profile of a third storm, as shares of about 4,300 samples on the port's threads:

| | Share |
|---|---|
| BoringSSL's handshake | 21% |
| `send` | 18% |
| Opening and sealing records | 12% |
| The upgrade | 5% |
| Tokens | 3% |
| Heads | 3% |

Replay took 900 samples more, a third of them in zstd. TLS is native already, and no stage in Java stands out, so none was cut.

## Six more settings of the compiler

The ahead-of-time cache already holds the training's method profiles. A log of one first storm had 269 optimizing compilations in 11 s. Only 26 were of methods that had been compiled before, so thrown-away code is not the cause. Replay and the disk had 72, and the rest were spread thinly.

Eight arms ran side by side on febee4ec, each a replica with two cores, one of two columns, and the storm above. The C client now made the post-quantum key exchange, and 600 viewers had trickled back first. Of six runs, the first three are left out, since the machine's cores waited half as long as they ran, or more. The waits were still a third in the others.

| Seconds until 99.9% were back | First storm | Second | The compiler in the first, µs a viewer |
|---|---|---|---|
| As shipped | 7.8, 6.9, 6.8 | 5.4, 5.7, 5.1 | 429, 356, 386 |
| As shipped, again | 8.0, 7.0, 6.8 | 5.1, 5.1, 5.2 | 463, 476, 399 |
| The training's profiles ignored | 9.1, 7.7, 6.8 | 4.8, 4.6, 4.8 | 707, 550, 500 |
| `AOTCompileEagerly` with `SkipTier2IfPossible` | 8.1, 6.6, 7.0 | 4.9, 4.8, 4.2 | 392, 408, 392 |
| The patient queue, and no delay before profiling | 8.0, 7.0, 7.0 | 5.4, 5.1, 4.7 | 597, 448, 508 |
| Six times the thresholds | 10.8, 8.5, 8.6 | 5.5, 6.4, 6.1 | 403, 351, 383 |
| Half the inlining, and fewer loop passes | spoiled, 6.4, 6.8 | spoiled, 5.1, 5.2 | 256, 287 |
| The compiler at nice 10, from 30 s after the start | 7.4, 5.8, spoiled | 5.4, 4.8, spoiled | 274, 160 |

In a spoiled arm the client counted a few unexpected frames, and waited 20 s before its storm. Their text was not kept. The same counts were reproduced by pausing the home: the client learns epochs only from acknowledgements, so it sent cursors with none, and rightly got `bad_cursor`.

**The default stays.** Compiling eagerly makes no first storm shorter. It compiles only for classes that have been used, and it leaves methods in the interpreter while they queue. The late nice gains 6 to 17%, but a replica whose first load comes after that moment would be the one that failed the soak.

## A rehearsal on the real logs

**A ready replica has not compiled its code for a storm, or for leading a lane.** The cache holds classes and profiles, and no machine code. On 40 real replicas the compilers took 0.5 core in the first 5 s of load. They took 0.2 in a storm a minute later, against 0.07 when calm.

Calm traffic already runs handshakes, subscribing and writes. It hardly runs replay, or the pages that pass between columns. So once a port thread has 1,000 viewers, stand-ins for 100 of them return twice a second, 60 times, each up to 6 events behind on a topic. They read the real logs, and their frames go nowhere.

Eight replicas of two cores stood in four columns, as in `bench/regions/columns`, on a quiet machine of 32 cores. Four homes published 20,000 events a second. Two replicas had 11,000 TLS viewers each. After 30 s, half of those left for 4 s. The builds took turns, and the machine grew faster as they did.

| Seconds, in a first storm | Without | With |
|---|---|---|
| Half were back | 3.8, 3.2, 2.9 | 2.8, 2.5, 2.3 |
| 99.9% were back | 7.4, 6.5, 5.5 | 6.5, 5.0, 5.3 |

The generator added up to 1.2 s of that. The rehearsal's reads take about 0.04 core for its 30 s. It does nothing for a replica whose first viewers are a storm, and it has not been timed on 40 machines.

### A whole cluster before the start

The other option ran the training's cluster inside the replica's own process, before the replica started. Each arm ran once, with one column, on a shared machine. The generator was the limit of every storm, at 4.0 s.

| | Neither | Stand-ins | The whole cluster |
|---|---|---|---|
| The compilers in the first 5 s of load, core-seconds | 1.9 | 2.4 | 0.8 |
| The compilers in the first storm | 1.0 | 0.5 | 0.6 |
| Acknowledgements' p99 in the first 3 s, ms | 750 | 255 | 338 |
| Before the replica is ready, core-seconds | | | 67 |

It was a throwaway, and is not shipped. Each restart would keep a voter away for over half a minute more, and servers cannot be stopped within a process.

## Why a region's storm always takes 12 to 14 s

On 40 real replicas, 26,000 viewers a second connected while all replicas were busy. At that rate 220,000 need 8.3 s. The slowest hosts lost over 2 of their 4 cores to other tenants. About 18,000 viewers waited until their 10 s limit, and then dialled again.

| Option, judged on paper alone | Why it was not built |
|---|---|
| A page gives its first dial only 4 s | The second dials fall evenly again, on slow hosts too |
| The lobby sends any socket away that would wait 5 s | It would refuse publishers, and a slow host would still end 5 s after the rest |
| Shared session tickets | TLS 1.3 still makes the key exchange. That was 4.9% of the process in a storm, and the signature 0.8% |
