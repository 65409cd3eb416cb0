# Shed a flood at the door, and let projects take turns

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
