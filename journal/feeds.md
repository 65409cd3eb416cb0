# Feeds

## The problem

An overview of 500 boards took 500 subscriptions and could not find new boards. A warehouse that read an outbox's boards missed edits: all 490 after an `alter table`, and every board that was made and deleted while it was down. Centrifugo and JetStream did both jobs.

## The choice: a label

| Design | Bytes for an event, with names of 19; 32; 61 bytes | Who pays |
|---|---|---|
| A filter, with names in place of digests | −1%; +5%; +19% | Everyone |
| A filter, with names compressed beside the data | +4%; +6%; +16% | Everyone |
| A second copy of each event, on a topic of its own | +114%; +118%; +128% | Projects with a feed |
| **A label** that gives the event a number in a second topic | +19%; +25%; +39% | Projects with a feed |

Those figures are from a trial with `Packer` and batches of 40. The label that was built also holds the time, which is 6 bytes more. A filter needs a second kind of cursor, expiry, slice and replay, and an old cursor would scan its whole home. With a label, a feed is eight ordinary topics. [The design note](../design/feeds.md) has the rules.

## What changed from the trial

| The trial or its plan | What was built | Why |
|---|---|---|
| The port asks for each part's head, and then raises it | The leader takes one draft that says on or off | `wrong_seq` has no epoch, so it could not give a cursor. One trip also leaves no race between two switches |
| Batch version 5 | Version 8 | `BatchTimeTest` failed. A replay reads a batch's version without the entry's checksum, and one flipped bit made 5 into 1, which has no time |
| No time in the label | The time is in it | Slices carry no time with live events |
| Nothing counts labels | `Numbering` counts them | By arithmetic, 14,000 tiny events with long names and then one request of 4 MiB pass an entry's 8 MiB |
| `Topic.parse` takes parts | Only `parseOrPart` does | Grants, presence and publishes then refuse parts with no code |
| The cursor `0` means the first switch (our own idea) | It gets a `reset` | Every library checks that `0` is answered with the number 0 |
| A library holds events until all eight parts have answered | It asks, drops what comes, and subscribes again | Holding needs a bound, and a full buffer stops the socket that the last answer is on. Asking again also makes eight resets one |

## An event with no feed

We guessed under 1%. A profile of a lone replica, at 15,000 events a second over 10,000 projects, gave **4.3%** of its samples to the feeds' code, leaving out the compiler. Cache misses cost more than the hash: the project's part in the table of heads, and the topic's name.

So a home's first switch turns on a hidden part, and a leader that finds that off looks no further. With that, and a field in place of a look at the name, the same profile gave **0.7 to 0.8%**. These are shares of one profile each, and not times beside a control. A home that has ever had a feed still pays for the lookups on its leaders.

## One reader

`bench/viewers/feed` has a Java reader of a home's feed in another region, with tokens, and checks each topic's order. Each line is one run of 720,000 events of 400 bytes, with every process on the same 6 cores of a busy machine.

| The reader's region | Live at 30,000 a second: p50; p99; worst | Three replays, events a second |
|---|---|---|
| 1 replica | 13; 32; 90 ms | 134,900; 124,800; 134,500 |
| 1 replica, and the reader on a gateway | 22; 1,008; 1,535 ms | 98,900; 101,000; 108,000 |
| 16 replicas, in two columns | **27.9; 38.4; 45.4 s** | **58,000; 71,600; 67,300** |

The goals were to keep up, and to replay 90,000 a second, in a region with columns. That run missed both, though it gave every event in order. Seventeen cold JVMs shared the 6 cores, and two said that they were starved.

So we ran `bench/viewers/feed 16` three times on a quiet machine of 32 cores, at 8405e460, with 900,000 events each. It used about 11 cores, and met both goals every time. The worst replay had only 3% to spare.

| Live: p50; p99; worst | Three replays, events a second |
|---|---|
| 33; 57; 97 ms | 104,800; 103,200; 108,100 |
| 31; 58; 88 ms | 93,100; 100,500; 99,100 |
| 34; 58; 98 ms | 108,000; 115,100; 119,500 |

We did not profile a replay, so we do not know whether the reader or the replica sets that rate. Each event is a posting, a checksum and a zstd frame of its own, and the reader parses it twice and joins eight cursors. An event takes 7 µs, and we guess that those steps need 2 or 3.

## The outbox

To reset a board, the relay replaced all its waiting rows with the reset. It now gives them new numbers after the reset, and the board takes the last. No snapshot can have a number in between, so a page that reloads skips them all.

- A reset after the edits too would hide them from the topic's own readers, as before. It would also cost each page a second reload.
- A row that was stored but not yet deleted is sent again under its new number. A row's key holds its generation, so the relay cannot tell.
- It keeps 1,000 rows of a board. Each bad row renumbered the rest, until [resets were bounded](bounded-resets.md).
- A deleted board's rows go in the deleting transaction, to free their numbers. The feed shows only its reset.

`outbox.test.ts` failed three cases while five files shared three cores, each by its limit of 60 s. The first drains 120,000 rows and resets no board. Alone, it took 20 s and all passed.
