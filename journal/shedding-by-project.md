# Shed a flood at the door, and let projects take turns

The rule for shares still holds. The rules for floods have since given way to [a door with a window](past-the-capacity.md).

## The problem

Three 2-core replicas were offered 3 million events a second by one project, on 3,000 connections. Goodput fell to 80,000 a second, since every request was parsed, split and passed to the core thread before it was refused. Queues were first come, first served, so a quiet project waited behind the flood, and was refused with it.

## One rule for every limit

A party is refused once it holds eight times what is left, as switches share their buffers. It needs no sorting, eviction or count of parties, and a lone project still gets 8/9. Keys are never given back, so a lane's leader estimates who has lately stored most, in a summary of 256 projects that can only count too low.

Bounding bytes in flight, and not a rate, makes the door clock itself: a flood is let in exactly as fast as it is answered, on any machine.

## How long a queue

Turns at the leader were not enough. One run each, on a busy machine; the last 5 s of 15:

| The flood's bytes in flight, on each replica | Its events a second | The quiet project's p99 | Young collections |
|---|---|---|---|
| 28 MiB | 234,000 | 410 ms | 20 to 60 ms |
| 3.5 MiB | 334,000 | 97 ms | 6 to 12 ms |
| 1.8 MiB | 311,000 | 105 ms | 6 to 20 ms |

Waiting events are small objects that survive a collection, and every project pays for the pause. But 2 MiB is under a tenth of a second of ordinary load, too little to ride out an election or to reach a far home. So a project gets the large share until it fills it, and the small one for as long as it goes on being refused. Measuring queueing delay would also cover far homes, but needs a base delay for each, which a lasting flood hides.

## Refusing cheaply

Looking through a whole body for other projects' topics meant buffering it, about 300 KB of garbage for each refusal. Judging by the first 16 KiB, dropping the rest, and answering late took the worst p99 of a flood's first 5 s from 1.2 s to 0.5. The price is that a long mixed request which opens with the flood's events is refused whole.

The wait is random, so that the connections do not return in waves.

## The small share, again

With cheap refusals. One run each on a shared machine, with the replicas on cores of their own; the quiet project's p99 is for the flood's first 15 s, and for the last 5 of those.

| Small share; longest wait | Events a second, last 5 s | p99, ms |
|---|---|---|
| 1 MiB; 2 s | 281,000 | 175; 86 |
| 1 MiB; 4 s | 276,000 | 266; 95 |
| 2 MiB; 4 s (chosen) | 380,000 | 139; 67 |
| 0.5 MiB; 4 s, and a large share of 7 MiB | 290,000 | 94; 39 |

Only the last meets 50 ms. It was not chosen because 50,000 ordinary events a second need more than 0.5 MiB in flight once a commit takes 16 ms, so a busy project that was refused during one stall would go on being refused.

## The flood's first second, and a share that follows the disks

That left the quiet project's p99 at 129 to 216 ms. A timeline showed two causes: 28 MiB were parsed before the first refusal, and then 2 MiB kept every batch long. Three runs each, four side by side on an idle 32-core machine:

| Large share; small share; a turn at the leader | Events a second, thousands | p99, ms | From 2 s on |
|---|---|---|---|
| 32 MiB; 2 MiB; 256 KiB (as it was) | 237 to 370 | 167 to 302 | 67 to 123 |
| 4 MiB; 2 MiB; 256 KiB | 232 to 340 | 82 to 146 | 73 to 126 |
| 32 MiB; 0.5 MiB; 256 KiB | 205 to 256 | 138 to 245 | 34 to 46 |
| 4 MiB; 1 MiB; 32 KiB | 128 to 162 | 43 to 99 | 33 to 42 |

The last can meet 50 ms, but it would refuse ordinary bursts, and cap a busy project at 64 KiB a commit. So each cause got a remedy that spares a project which is merely busy:

- **Requests past 2 MiB wait 100 ms unparsed, and count meanwhile.** A burst is only delayed, while a flood fills its share with text that has cost nothing yet. In one run each, a wait of 0 gave 192 ms and one of 100 gave 86.
- **The small share is what 16 MB/s a core brings during the quickest recent commit,** from 128 KiB to 1 MiB a core. That answers the objection to a fixed 0.5 MiB.
- **A flood ends once under a fifth of its requests are refused,** and no longer only when none is.
- The first two apply only while another project is publishing through the same process.

On an 8-core machine, alternating with the old code:

| | The quiet project's p99, ms | The flood's events a second |
|---|---|---|
| Before | 129, 170, 216 | 373,000 |
| After | 84, 92, 80, 75 | 177,000 to 195,000 |

**The goal of 50 ms is not met.** Without the third rule two runs gave 42 and 59 ms, and I nearly kept that. Probably the project had been marked as a flood while the processes warmed up, and never got its share back, so there was no first second to measure. That is the very failure which the rule prevents. What is left seems to be that second: 3,000 new connections bring 390 MB, which must be read even to be refused.
