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
