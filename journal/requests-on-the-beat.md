# Requests on the beat

## The problem

[Slices wait for the beat](slices-on-the-beat.md), but a replica stopped resting as soon as it awaited any page from another column. In a storm it always awaits one. So it read its links and sent its requests about every millisecond, just when each packet and wake-up is dearest.

## The choice

Only a replay of several pages loses much by waiting, since it asks for one at a time. So heads and first pages now follow the beat both ways. A request that finds its beat unspent still goes at once. The thread hurries while any later page is awaited, and for 20 ms after.

It was measured on [eight replicas side by side](a-cheaper-compiler.md#cheaper-compilations), with their beat held at 20 ms. About 2,400 viewers returned to each.

| In the 6 s of a storm, four runs | Before | After |
|---|---|---|
| Wake-ups of the thread that takes slices | 2,765, 2,876, 2,838, 2,687 | 1,084, 1,083, 1,041, 1,083 |
| Processor seconds, without the compilers | 7.4, 6.4, 7.0, 7.3 | 6.9, 6.7, 7.1, 6.8 |

The saving in time is within the noise on one machine, where a packet is nearly free. It was not timed by itself on real hosts. A first page may now wait up to two beats longer.

## What failed

Credit for slices and pages first waited for the beat too. A simulated world with a window of one byte then got one page a beat. Credit is rare with real windows, so it goes at once.

## Not built

In real hosts' profiles of a storm, answering subscriptions took 0.9% of the process, and sending pages 0.6%. Both replay threads took 3.4% over a longer stretch, and no part of them over 0.6%. None of that was worth a change. Closing 3,300 viewers took about 0.3 processor seconds.

The calm profile of storage is as flat. Its largest item is the kernel's side of writing segments, at 3%. Parsing a batch again for its slices takes 0.2%.
