# Compression and deltas

**Problem.** Nothing that went to a viewer was compressed. A widget of 19 kB that changed 50 times a second cost each phone 984 kB/s, and 65 kB/s at `every_ms: 250`. That fills a link of 400 kbit/s, so a board on the same page said `lagging`. But the main job's events are of 400 bytes, and most have one viewer on a replica. They must not get dearer.

[The design note](../design/compression.md) has the rules. All times here are from one shared machine that was heavily loaded, so trust their ratios.

## What each part gains

`clients/bench/widget.ts`, one run of 30 s. The widget is a table of 203 rows, and each change is to one row.

| Viewer | Bytes a second | A board on the same 400 kbit/s link was not `live` |
|---|---|---|
| Plain | 65,303 | 63% of the time |
| Deflate alone | 15,786 | Never |
| Deflate and deltas | **2,474** | Never |

The deltas are under 2 KiB, so none of that last step is deflate's.

`bench/viewers/compression bench/workloads/large-event.yaml`: 10,000 viewers get an event of 19 kB twice a second, over TLS, from a replica with two cores. One build, in turns.

| Viewers | Cores when calm | p99, ms |
|---|---|---|
| Offer deflate | 0.67, 0.72, 0.73 | 211, 193, 222 |
| Do not | 0.87, 0.84, 0.93 | 264, 236, 279 |

## What it costs everyone else

A browser that is granted the extension deflates every request that it sends. So a returning viewer costs about eight inflations, of 0.6 µs for a `subscribe` and 3 µs for a token.

`bench/workloads/ordinary-events.yaml`, in the same way:

| Viewers | Cores when calm | 99.9% of a storm are back, s |
|---|---|---|
| Offer deflate | 1.23, 1.29, 1.34 | 3.9, 5.1, 4.6 |
| Do not | 1.29, 1.34 | 4.7, 4.0 |

Those runs differ by more than the 3% that was allowed, so they show only that nothing large was added. The load generator called four of the five spoiled by its own delays, and a third control ran out of time. A profile of one more run is sharper. Inflating, deflating and reading offers were 6 of 3,877 samples when calm, or **0.15%**, and 50 of 4,210 in the storms, or **1.2%**. That replica was also the home, so the shares are somewhat higher on one that only serves viewers.

### Beside the build before

The control is dce4476c. The other build is 249d6f5b, which adds compression and feeds to it, with their five later commits picked on top. No feed was on, and both ran under the later generator, on a quiet machine of 32 cores. The goal was 3%.

First `bench/viewers/steady`, in turns, with two storms of half the viewers added at its end. Other tenants spoiled the control's first run.

| | Before | With feeds and compression |
|---|---|---|
| A replica's cores when calm | 1.156, 0.966, 0.983 | 1.038, 1.003, 0.992 |
| The same, in the two storms | 1.86, 1.57, 1.65 | 1.85, 1.84, 1.78 |
| 99.9% are back, s | 6.1, 4.2, 4.5 | 5.7, 5.3, 5.5 |

Then five storms of `first-storm.yaml`, with three replicas side by side, which changed cores in each round. A cell has each round's mean. The generator called six of the nine runs spoiled in some phase.

| | Before | After, with no offer of deflate | After, with the offer |
|---|---|---|---|
| Cores | 1.59, 1.34, 1.26 | 1.58, 1.38, 1.26 | 1.59, 1.45, 1.32 |
| 99.9% are back, s | 3.57, 2.79, 2.43 | 3.44, 2.86, 2.53 | 3.56, 3.06, 2.71 |

**A calm replica meets the goal, at 2%. A storm of browsers misses it.** With no offer, the medians of the rounds' ratios are 0% in cores and 3% in time. With it they are 4% and 10%, and in the first table 12% and 22%. So deflate costs that, and feeds do not.

One profile gave inflating and the offer's answer about 2.4% of the port's work, TLS included. We did not find the rest. Some may be the generator's, which must deflate each request. A browser that is granted the extension compresses every request, so the lever that is left is to send fewer, as one `subscribe` for all of a page's topics would.

### A second look at the storm

**Deflate costs a storm 2 to 7%, and not 10 to 22%. That is still over the goal.** Two small changes took little of it away.

Three copies of `first-storm` ran side by side on 32 cores, with ten each, and changed places in each of six rounds. A cell has each round's mean of the seconds until 99.9% were back. A return lasted 7 s, since 5 s cut the slower storms short. No run had a violation.

| Layout | Build | Rounds | Mean |
|---|---|---|---|
| One home | dce4476c | 4.22, 3.38, 3.42, 3.33, 2.43, 2.77 | 3.26 |
| | With both changes, and no offer | 4.14, 3.10, 3.66, 2.98, 2.23, 2.61 | 3.12 |
| | The same, with the offer | 4.47, 3.18, 3.65, 3.05, 2.54, 2.64 | 3.26 |
| Four homes, and `steady`'s large events | dce4476c | 4.86, 4.17, 3.99, 3.66, 3.84, 3.21 | 3.95 |
| | With neither change | 4.89, 4.13, 3.47, 3.76, 3.70, 3.18 | 3.85 |
| | With turns of 16 KiB | 5.25, 3.96, 3.25, 3.44, 3.58, 3.27 | 3.79 |
| Five homes of eight lanes, eight topics each, under a profiler | No offer | 5.63, 5.60, 5.59, 3.65, 4.19, 4.34 | 4.83 |
| | The offer, with neither change | 6.82, 6.04, 5.44, 3.96, 4.25, 5.09 | 5.27 |
| | The offer, with turns of 16 KiB | 6.01, 5.89, 5.41, 4.49, 4.53, 4.65 | 5.16 |

Other tenants slowed the first rounds of the first two layouts, and the generator called most storms of the very first round spoiled. An earlier set, of nine runs each with returns of 5 s, gave 4.37 s with no offer and 4.46 with it. Many of its storms were cut short, so its 2% is too low if anything.

Then `steady`, in turns, with a shorter warm-up and two storms of half the viewers. The generator called two phases of the control's first run spoiled.

| | dce4476c | With both changes, and the offer |
|---|---|---|
| A replica's cores when calm | 0.97, 0.87, 0.86 | 0.87, 0.86, 0.91 |
| The first storm, s | 5.05, 4.18, 4.36 | 4.29, 4.33, 4.55 |
| The second | 4.33, 3.23, 3.75 | 4.39, 4.29, 4.19 |

So beside dce4476c, the storms take 0% longer with one home, 4% less with four, and **5% longer in `steady`**. Those builds also differ in over 240 other commits. The new one tends to win the first storm and lose the last, with no offer too: third storms with one home took 2.72 s before, 2.88 with no offer, and 2.99 with it. We did not trace that. [The cheaper compiler](a-cheaper-compiler.md) is a suspect.

**Where it goes.** These are means of six profiles of the third layout, each with 27,500 connections.

| | ms | µs for a connection |
|---|---|---|
| All of the port's threads, with no offer; with it | 22,780; 23,190 | |
| Inflating requests | 427 | 15 |
| Reading the offer | 53 | 2 |
| Deflating large events | 53 | 2 |
| The compiler, with no offer; with it | 14,300; 14,420 | |

- **The share was taken of the wrong whole.** Those 19 µs are 2.3% of the port's work, which includes live deliveries. But a storm's time follows the cost of a return, and reading from clients takes about 400 µs for each connection. Of that they are nearly 5%.
- **The rest was probably noise.** The second layout's last two rows run the same path, since no message there reaches either limit. Their rounds differ by -9 to +7%, so three rounds cannot tell 3% from 10%.
- **Even a `subscribe` can need Huffman tables of its own.** With a browser's settings, zlib gave them to 95% of made-up ones with 13-character epochs. Each takes 1.7 µs to inflate, and not 0.6. Building tables is two fifths of all inflating.
- **The generator was not the limit.** It spends about 60 µs of a return on deflating, its threads were under a third busy, and the offer added 7 to 32 ms to its own delay. It is unchanged.

**What changed.**

- **A turn is 16 KiB of a connection's messages.** Any one message of over 2 KiB, counting both forms, used to pause its connection. Five homes' seals at eight lanes pass that, and so does a token of 1.2 kB. Pausing fell from 32 ms to 5, and the storm by 2%, which is within the noise. Many messages of just under 2 KiB used never to pause, and now do.
- **The two offers that browsers make are not parsed.** That can save at most the 2 µs above. It was not timed alone.

**Wrong guesses.** That the pause explained `steady`: its homes have two lanes, so their seals are too short. That an `Inflater` or a handler is made for each connection: there is one `Inflater` for a thread, and no handler.

**Not built.**

| Design | Why not |
|---|---|
| Decline the offer in a storm | Those viewers would go without compression for as long as they stay, and crowds need it most |
| Deflate no event in a storm | It could save only the 2 µs above |
| An inflater in Java | It must build the same tables. We estimate that it would save a third, for a parser of our own on hostile input |
| All of a page's opening requests in one message | The best lever: one table in place of eight or ten. It changes the protocol and the libraries |

## The threshold, and the allowance

One deflation by zlib, of the widget's kind of JSON:

| Bytes | Level 1 | µs | Level 6 | µs |
|---|---|---|---|---|
| 373 | 198 | 17 | 192 | 19 |
| 1,416 | 470 | 28 | 425 | 35 |
| 1,977 | 596 | 30 | 540 | 42 |
| 19,155 | 4,504 | 165 | 3,765 | 351 |
| 261,789 | 59,997 | 2,288 | 47,515 | 6,437 |
| 52,000 of random base64 | 40,038 | 1,985 | | |

- **2 KiB.** An ordinary event would pay 17 µs to save no packet. The 2% of the main job's events that have 1,500 bytes would cost a replica about 1% of a core, to save at most one.
- **Level 1.** Level 6 takes twice as long, for a sixth fewer bytes.
- **An allowance.** A size alone is not enough. One reader that replays large events would hold its thread to 100 MB/s, or 26 MB/s of base64, with every other viewer waiting. The standard lets each message be plain, so past 2 MB/s they are. That is 2 to 8% of the thread. A crowd is exempt, since one deflation then saves more than it costs.
- **Found by content.** A field on the live frame would miss a crowd that replays, whose pages are copies, and a watch of the same event. A checksum and a comparison cover all three, across threads.

Netty's own handlers were not tried. They keep a compressor for each connection, and our frames do not pass through the pipeline.

## The format of a delta

| Format | Verdict |
|---|---|
| JSON Patch | Cannot rebuild the bytes: big numbers, escapes and repeated names |
| Deflate, with the base as its dictionary | 432 bytes for 15 changed rows. But its window is 32 KiB, so one change to 256 KiB took 46,986. Browsers inflate only asynchronously, and take no dictionary |
| VCDIFF | Binary, so base64 in a frame. It needs a decoder of some size in a client that has no dependency |
| **Fossil's** | 560 bytes for those 15 rows, and 66 for that one change. It has a checksum, is text if no piece splits a character, and takes 40 lines to apply |

We know of no well-kept Java library for it, so `FossilDelta` is ours. The npm package `fossil-delta` checks both ends in tests: it applies the server's deltas, and makes some for the client.

The first encoder searched near the last copy at every byte of an edit, and the index at every byte of new text. Searching every eighth byte, but further on, cut 15 rows from 650 bytes to 560. Lengthening the step through new text cut two unrelated values of 256 KiB from 2.8 ms to 0.2.

## Wrong guesses

- **That a delta costs about as much as a send, and needs no allowance.** With every row changed, one takes 0.4 to 0.6 ms, or three deflations. Deltas now have an allowance too.
- **That the simulator's data would give deltas.** Twelve seeds gave none, since most events were too short. Two seeds in seven now have events that are alike.
- **That only text is deflated.** A deflated binary message was closed with 1002, where the manual says 1003. The audit found it.
- **That the heap had room for another budget.** A heap of 64 MiB had none. `COMPRESSION` took a tenth of `REPLAY_PAGES`, and has no least size.

## How far from the limit

- **A crowd:** an event is deflated once, so what is left is the write of each copy, and its encryption.
- **The widget:** a change holds about 4 bytes of news, which makes 200 bytes a second. We send twelve times that. About 400 are the frames' own fields, and the rest is mostly the field names between a row's changes. Deflating such a delta halves it, for 20 µs.
- **Fairness:** the allowances are for each thread, and not for each project. One project's large events can use them up, and others then get plain, whole frames, as before.
- **Not tested:** Safari, and React Native on a device.
