# A cheaper CI

## The problem

`.ci/run` took 26.6 minutes on 32 cores, and 30.5 on another such machine, against a goal of 25. It used 593 minutes of processor time, so a third of the cores stood idle. The seeds ended after 20 minutes, and the mutants took 382 s more.

## What the profile said

The guess was that the judges or the queue of steps cost most. It was wrong. In 24 `faults` seeds, no method of ours had over 0.9% of the samples, with the library calls under it. The replicas' own turns had 38%, and the JIT compiler 28%, which is a minute for each JVM. CI started nine JVMs for seeds, and one for each mutant. So the simulator's code stayed as it was.

## The options

These are single runs on 3 cores of a shared AMD EPYC. All three printed the same totals.

| 24 `faults` seeds | Wall, s | Processor, s |
|---|---|---|
| The parallel collector, as before (with the profiler on) | 78 | 223 |
| With huge pages | 64 | 188 |
| With compact object headers and 1 GB of young heap too | 56 | 159 |

The first, run again with no profiler but beside a build, took 274 s of processor time. The last two options were not timed apart. `simulator_options` sets the starting heap, to 375 MB a core (750 when these were timed), of which a third is young.

| 12 mutants with scenarios, one on each core | Wall, s | Processor, s |
|---|---|---|
| Both compilers | 51 | 149 |
| The quick compiler only (chosen) | 38 | 78 |

- **A mutant with a scenario takes one core,** where it held four. One that hunts through seeds takes two, keeps both compilers, and goes first.
- **One JVM plays all kinds of seeds,** the long ones first. This saves eight compilations, and was not timed by itself.
- **Mutants beside the seeds** were not tried. Some are caught by tests on real clocks, where a starved JVM's timeout would pass for a catch.

CI gained 10 seeds each of `configs`, `presence` and `revoking`, for 5 minutes of processor time.

The first whole run took 27.9 minutes beside other work, and its scenarios' JVM was killed, probably for memory. So the starting heap was halved, and the seeds lost their larger limit. No whole run has followed that change.

## Two tests that had been given longer waits

- **`StormTest`** slept 20 ms for each of 750 viewers. Handshakes and late wake-ups came on top, so the test took 20 to 29 s in CI, and its sockets allow 20. The starts now keep to a timetable of 15 s, which takes those delays in. The sockets have their 20 s again.
- **The outbox's test of a full backlog** published 100,000 rows only to empty the backlog, and took 39 to 63 s with a wait of 60. It now checks the limit of 100,000 boards by the relay's metric, and deletes 99 rows in 100 as a second relay would. It has its one wait of 60 s again. A first version deleted them as a stranger, which starts a new generation, and failed one run in five. Why those rows drained at under 3,000 a second was not found.
