# JVM settings

## The problem

On two cores the collector and the compiler take their time from delivery. The baseline's profile
showed the compiler using as much as the protocol thread in the first minute, which is just when a
restarted replica gets its clients back.

`scripts/compare-jvm OPTIONS...` runs one replica pinned to two cores of an otherwise idle AMD EPYC
machine, with 50,000 events and 15,000 deliveries a second to 10,000 connections. "Warming" is
seconds 5 to 25 of the load, and "warm" the 15 s after. Each cell lists three runs, taken in turn
with the other rows. Runs of one setting differ by up to seven times, so only large gaps mean much.

## The collector (c6e60e7)

| | p99 warming, ms | p99 warm, ms | Longest pause, ms | Memory, GiB |
|---|---|---|---|---|
| G1 | 270, 109, 317 | 85, 58, 53 | 53, 48, 27 | 0.6 |
| G1, 10 ms goal, `-Xms1g` | 100, 163, 87 | 45, 60, 40 | 50, 39, 35 | 1.1 |
| ZGC, `-Xms1g` | 2212, 516, 167 | 524, 55, 63 | 20, 8, 9 | 3.1 |
| Generational Shenandoah, `-Xms1g` | 463, 594, 393 | 92, 216, 80 | 7, 5, 11 | 3.4 |

The guess was that a concurrent collector would win on p99. It has the shorter pauses and the worse
latency: there is no spare core for it to be concurrent on.

## Tuning G1 and the compiler (fcc17d6)

All rows have the 10 ms goal. "Tuned" adds huge pages, 4 MiB regions and a tenuring threshold of 1.

| | p99 warming, ms | p99 warm, ms | Cores, warm |
|---|---|---|---|
| Nothing more | 208, 152, 57 | 119, 54, 40 | 1.35, 1.23, 1.18 |
| `-Xms1g` | 114, 32, 61 | 161, 33, 24 | 1.31, 1.08, 1.02 |
| Tuned | 70, 45, 42 | 45, 52, 48 | 1.20, 1.22, 1.18 |
| Tuned, `-Xms1g` | 69, 36, 77 | 43, 33, 32 | 1.27, 1.15, 1.19 |
| Tuned, `-Xms1g`, less inlining | 37, 32, 42 | 35, 22, 38 | 1.20, 1.11, 1.21 |
| Tuned, `-Xms1g`, compiler threads niced | 54, 28, 70 | 18, 41, 35 | 1.04, 1.17, 1.18 |

Chosen: tuned, with less inlining. Both cut the bad runs, and neither changes the processor time by
more than the noise. `-Xms1g` is left to the operator, since the JVM would refuse to start with any
smaller `-Xmx`; so the exact default was not itself a row.

## The size of the young generation (a17f427, 723950c)

At the full feed the heap crept up to its cap of 3.2 GB around 600 MB of live objects. The log showed
why. A 10 ms goal cannot be met, so G1 kept the young generation at its minimum and collected every
0.6 s. The feed's entries stay in memory for 2 s, so each was copied twice and promoted, 40 MB a
second, and the collector's share of the time kept asking for more heap.

The young generation is now at least 40% of the heap, with more room for survivors, so collections
are over 2 s apart and the entries die young. One run each of `bench/viewers/one-replica`, with the change
to replay in the same commit:

| Calm, 150,000 events a second | Before | After |
|---|---|---|
| Collector threads, cores | 0.15 | 0.03 |
| Memory after 9 minutes, on separate machines | 3,213 MiB | 1,264 MiB |

The price is fewer but longer pauses in a storm, of 45 to 120 ms, since each copies more new
connections. Keeping entries for less than 2 s would shorten them, but a rerouted lane is read from
there. A larger first heap would spare the pauses that touch new pages, and would cost every idle
replica a gigabyte.

## A heap that is grown at the start, and no refinement (49a3778, b40b339)

On 40 oversold machines with 11,000 viewers each, G1's refinement threads took up to 0.21 core, and pauses
averaged 43 ms. Sessions are old objects that point at new ones, so the same cards were refined again and
again. And the heap grew inside pauses, where a virtual machine's first touch of a page is dear.

[One replica of 40](a-replica-and-its-floor.md#method) at 60,000 events a second, one run each:

| | Collector threads, cores | Pauses, ms a second | Longest, ms |
|---|---|---|---|
| Before | 0.037 | 8.3 | 31 |
| No concurrent refinement | 0.028 | 8.2 | 35 |
| And `-Xms1g`, touched beforehand | 0.004 | 2.5 | 17 |
| And grown by `server/Heap` instead, in two later builds | 0.002, 0.003 | 1.0, 1.5 | 13, 20 |

No JVM option gives "1 GiB if there is room". `-Xms` refuses to start under a smaller `-Xmx`, and
`InitialRAMPercentage` takes 16 GiB of a large machine. So the replica allocates a gibibyte itself, drops it,
and `MaxHeapFreeRatio=100` keeps the pages.

The first version did that on any machine with the memory. A lone idle replica then held 1,338 MiB in place
of 231, and on a fresh virtual machine was busy for 9 s after it was ready. Now only clusters of 16 or more do it.

A larger young generation makes one kind of pause worse. The first collection after 2,000 viewers of 30 topics
had connected copied all their objects at once, in 57 to 104 ms.

## Compiling less

The compiler takes 12 s of a new process's first 40. Three replicas ran side by side, each with its own
options, under 4,000 publishes a second and 3,000 viewers. One run each; the third had two lanes to lead, and
the others three.

| | First 40 s: compiler; the rest, s | Cores after that |
|---|---|---|
| As shipped | 12.5; 27.1 | 0.46 |
| No uncommon traps | 13.8; 30.8 | 0.50 |
| Half the inlining, to a depth of 4 | 9.8; 29.6 | 0.51 |
| As shipped, in a second run | 13.1; 25.9 | 0.53 |
| The quick compiler alone | 2.3; 32.0 | 0.71 |
| Ten times the thresholds for the optimizing compiler | 9.2; 34.8 | 0.73 |

What the compiler saves, the slower code spends. Nothing changed.

## Nicing the index thread

At 150,000 publishes a second the index thread works in bursts of some tenths of a second, and the guess
was that those made the tail. Niced, the p99 of eight runs was 22 to 36 ms with a median of 32, against
28 to 49 and 33, in turns on four machines. That is no clear gain, so it was not kept.

## An ahead-of-time cache

A cache from a training run took a lone replica's start from 1.13 s to 0.87 s, and its processor time
from 2.4 s to 1.8 s (three runs each, on a shared machine). It is 40 MB, belongs to one JDK build,
and is rejected with errors under another collector. That is too little gain for a training run in
every build. It is now [made at installation](sick-is-not-dead.md#a-cold-start).
