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
