# CI side by side

## The problem

`.ci/run` had grown to 42 minutes on 32 cores, against a goal of 20, and printed nothing that said why. The mutants began only when the seeds had ended, and one mutant's hunt through seeds took 23 minutes. [The last attempt](cheaper-ci.md) had already tuned the JVMs.

## Where the time goes

These are single runs, most at idle priority on 32 cores with a load of 100 to 190. So only their processor time means anything. No whole run of `.ci/run` is among them.

| Stage | Core-minutes | Method |
|---|---|---|
| Seeds | About 230 | Scaled up from 71 seeds of 12 kinds, with a tenth added for the collector and the compilers. A `faults` seed takes 4.6 s |
| Real clusters and conformance | 129 | Each of 78 files, with their marked tests |
| Mutants | 72 | All 518, after the first two steps below |
| Scenarios | 66 | 1,063 tests. The longest thread took 77 s |
| Java | 31 | With its marked tests |

With the linters and the release check, that is about 550, or 17 minutes of 32 cores. So nothing may wait for anything else, and little can be gained beyond that.

## The steps

| Step | Its own gain |
|---|---|
| Script 19 of the 31 mutants that hunted | Eleven had no catch after 98 to 232 s of processor time each, and were stopped there. Eight took 38 to 142 s. Each now takes under 5 s. That saves at least 45 core-minutes, and the long hunt |
| Name the method for 36 mutants whose class took over 6 s | From 495 s to about 230 |
| Mutants beside the seeds | No processor time. They fill the pauses of the seeds' collector, and no longer come last. Not timed |
| Eight cluster files at once where there were five, longest first | By arithmetic, that stage takes five eighths as long. Not timed |
| Marked tests apart | The 63 marked scenarios took 175 s on 3 cores, and the 21 other Java ones 18 s. Four on real clusters took 21 to 32 s each |

- **Twelve mutants still hunt.** Seed 1 or 2 catches each, in 14 to 65 s. They show that random worlds and their judges still have teeth. For the 19 others that is no longer shown: 13 are caught in a scripted world, and 6 by a unit or model test.
- **Mutants on real clocks run apart,** one at a time and at the usual priority, since a starved test's timeout would pass for a catch. All 77 take 100 s.
- **Seeds and simulated mutants run under `SCHED_IDLE`,** and scenarios at nice 19. So the stage with the longest single tests ends first, and the one with the smallest pieces ends last.
- **The Java tests keep five JVMs.** They are not the longest stage, and more load would only risk tests on real clocks.
- **Mutants that name a class and fall within 6 s keep the class.** It gives them more than one chance.

## Whole runs

| Commit | Time on 32 cores | Core-minutes | Memory at its peak |
|---|---|---|---|
| `81d68029` | 19 min 34 s | 527 | |
| `9ee0a0ce` | 30 min 27 s | About 860 | 98 of 125 GB |

## What was tried and dropped

- **Cheaper idle turns.** In a profile of 48 seeds, the replicas' own turns took 57% of the worlds' time. All of the simulator's own code took 14.5%, and no class of it over 2%. Leaving turns out would change what is tested, so nothing was changed.
- **Skipping Node's `todo` tests by wrapping `test`.** Node then gave the wrapper as the place of every failure. The tests call `knownBug` instead.

## Scripted catches can be luck too

A change that redrew every world let eight mutants through that had scripted tests. One was scripted that day: a dead leader's last appends mended the log in four worlds of six. Two had lost their test with the old feature levels, and one named a test that the redraw had broken. Others were caught in about one world in two, or one in fifty.

Four now name a unit test, and two play six or eight worlds. Try a new mutant's test with `-DseedShift`, with the mutant and without. The run without matters: a first test of the index failed either way, and the runner called that a catch.
