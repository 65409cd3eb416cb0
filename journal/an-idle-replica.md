# What an idle replica costs

The dev cluster of 15 used 2 to 2.75 cores with nothing published, 0.13 or more a replica. The guess
was that some timer or scan was wasteful.

Five regions of three on an emulated network, at e926733, with each thread's time from the kernel's
scheduler; one run, and the mean of the 15:

| Seconds after ready | Process, cores | Core thread | JIT compiler | Disk and gateway |
|---|---|---|---|---|
| 0 to 30 | 0.155 | 0.072 | 0.068 | 0.013 |
| 30 to 60 | 0.081 | 0.053 | 0.017 | 0.009 |
| 60 to 90 | 0.066 | 0.048 | 0.009 | 0.007 |
| 90 to 120 | 0.061 | 0.048 | 0.005 | 0.007 |

So over half of a new process's cost is warming up. What stays is about 440 wake-ups of the core
thread a second, at 110 µs each: 40 lanes' empty entries ten times a second, with adverts, beats and
statuses. The profile is flat. The kernel has 35% of the samples on that thread, and the largest
Java method, `Lane.apply`, 3.5%.

Only fewer messages would save much, and they are what finds a cut in 275 ms and a silent leader in
450. We changed nothing.

## A second look

The goals were 0.04 core for one replica of 40, and 1 core for `./lantern dev`. **Both were missed.**
Hearing each of 39 neighbours every 110 ms costs 0.005 core in bursts, or 0.025 one frame at a time,
and that is the floor while silence is found as soon as now.

`bench/regions/idle` measures both. The trials below ran the dev cluster on a busy 32-core machine, each beside
its control in the same minute, once. The control used 3.0 to 4.0 cores, so gains under 5% are noise.

| Change, by itself | Gain | Kept |
|---|---|---|
| Names compared without method handles; health and idle tunnels tended 10 times a second and not 50; no turn for a frame that only shows life | 2% together, and their share of the core thread's profile fell from about 25% to 15% | Yes. The last matters among 40, where most frames are such |
| An idle lane reviewed once for each no-op entry | Within the row above | No. A follower that its forwarder could not reach was found later |
| A nap of 4 ms after each turn | 8% | No |
| A nap of 12 ms | 33% | No. The first event after a silence would wait that long at each hop |
| A no-op entry every 300 ms and not 100 | 18% | No. Every idle lag would read 200 ms more, so a detour over two long links would show `lagging` |
| The optimising compiler for the dev cluster | 12% worse at 20 s, 16% better at 60 s, 35% at 140 s | No, as [before](dev-cluster.md) |

In the end nothing was gained. On an 8-core machine, in turns, the dev cluster used 4.06, 3.85 and 4.92
cores at 2733247, and 4.01, 3.97 and 5.50 at 3dfea3b. One replica of 16 used 0.44 at both, in one run
each on a crowded machine: its core thread fell from 0.30 to 0.24, and columns' slices added 0.07.

The wrong guess was that the profile's largest parts would give their share back. A turn here costs
400 to 500 µs with the quick compiler and 150 with the other, since it starts with cold caches, and
whatever runs first pays for that. Slower no-op entries gain little because heartbeats and beats take
their place: they keep the timeouts, and are nearly as many.

Among 40 with columns, the core thread was 0.096 core of 0.154 without the compiler: its sockets and TLS
about half, tending the relay 9%, health 8%. Taking and serving slices, whose reports come every
50 ms, was 0.035, and the fsyncs of no-op entries 0.009.

Untried, and the only way near the floor that we can see: one frame for each peer on a beat that the
whole region shares, which vouches for all idle lanes without writing an entry. That changes the peer
format, and how lag and retention are timed.
