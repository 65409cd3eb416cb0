# Compiling sooner

## The problem

A minute after its load began, a replica of 40 still gave 109 ms a second to the compilers. Code that runs 20 to 100 times a second had also yet to be optimized. Earlier trials had timed [a first storm](cold-code.md), and not this.

## Options

| Name | |
|---|---|
| Trained longer | The training run has `CompileThresholdScaling=0.1`, so that it optimizes more methods and the cache says so |
| Eager | `AOTCompileEagerly` and `SkipTier2IfPossible`: those methods are compiled at the start |
| Plain loops | `LoopOptsCount=5`, and no unrolling, peeling or vectors |
| Less inlining | A depth of 7, `FreqInlineSize=70` and `InlineSmallCode=600` |

The rig is that of [slices on the beat](slices-on-the-beat.md#method), with 35 s between the start and the load. Three runs, of which each had all four variants:

| | As shipped | Plain loops | And less inlining | Plain loops, trained longer, eager |
|---|---|---|---|---|
| The compilers, ms a second | 51, 34, 34 | 25, 35, 31 | 31, 22, 23 | 21, 26, 14 |
| All other threads | 810, 602, 593 | 822, 603, 601 | 833, 609, 809† | 898, 635, 634 |
| The compilers since the start, s | 27.5, 27.6, 22.3 | 26.4, 25.2, 20.6 | 21.2, 20.4, 19.4 | 39.6, 44.7, 28.7 |
| A first storm: 99.9% back, s | 4.8, 3.4, 2.9 | 4.5, 3.4, 3.3 | 4.8, 3.5, 4.1† | 4.7, 3.4, 3.4 |

† It led a lane.

**The options stayed,** until [a later trial](a-cheaper-compiler.md) added up the whole first minute. What the compiler saves, the code spends, and it goes on spending that after the compiler has finished.

## A wrong guess

Two runs on a busy machine had made eager compiling look good: the other threads took 4 to 9% less. The quiet machine showed 5 to 11% more, with plain loops. It would also have cost each start a whole core for over 30 s. Training longer without it, and checking the counters of half-optimized code 16 times as often, only moved the work earlier.

The compilers need about 25 s for each process, whenever they get them. Only a cache that holds machine code would remove that, and JDK 25's holds none.
