# A topic has an owner

**Problem.** Anything with a `publish` grant could put an event on a board's topic, and that board's pages showed it as `live`. The relay's [sweep](outbox-last-resorts.md) found it after 5 s, and 1 s more for each 1,000 boards. The sweep cost up to 1,000 refused publishes a second for each home and relay, for ever. Two databases' sweeps also [reset each other](bugs/sweeps-reset-each-other.md), which took a second set of rules (`Gap`).

**Decision.** A publish may name a `writer`, and the lane's leader refuses everyone else's on that topic. The sweep and `Gap` are deleted.

## Where the owner is kept

| Option | Verdict |
|---|---|
| A new column in the heads' tables and files | Not built. It is a new disk format, and 4 bytes more for each of 20 million topics, owned or not |
| A new kind of entry | Not built. Entries expire, so the owner would have to be carried forward or checkpointed apart |
| A mark on each event, which pages check | Not built. It changes the log and every frame, and today's pages would ignore it |
| **The last number of a derived digest** | Chosen. The number is the count of changes times 2^32, plus 32 bits of the writer's hash. It only rises, so replication, trimming, copying and checkpoints need no change |

A batch's numbers must stay below 2^62, or every replica would refuse to read the entry. So a topic keeps its last owner after 2^30 changes. A batch counts as one change at most.

## Who may write

A first design differed in three places. Each was dropped on reading it against a user's case, before it was built.

| First design | What was wrong | Now |
|---|---|---|
| Any publisher may name a writer | A viewer who may publish could lock everyone else out of a topic. It could also pose as the outbox, whose name is in every snapshot | Naming a writer takes the `reset` grant |
| A granted reset with no writer frees the topic | With auth off, everyone has that grant. An operator's "tell viewers to reload" would have left an idle board open to strangers, with no sweep behind it. It also left the topic ahead of the board, so each new page waited 15 s | It is refused. A reset by the writer `*` frees a topic |
| Another named writer gets `wrong_seq` | A relay could not tell "behind" from "taken over". Each restart of a former database's relay would have taken its old boards back | Both get `forbidden`, with `head` |

## Claiming idle boards

| Option | Verdict |
|---|---|
| The first new relay starts a generation | Pages ignore strangers below the fence, but plain subscribers do not, and nothing is refused. Every page reloads, and every later board's first edit is a reset |
| Reset every board | It rewrites every row of `boards`, fires the application's triggers, and reloads every page. It would be needed again whenever a home lost its history |
| A request that only claims | A third kind of draft, in the codec and in both publishers |
| **A named writer that is told `wrong_seq` gets a topic that has no owner** | Chosen. One refused publish claims the topic and gives its last number, in one step. No page notices |

Each relay makes one pass when it starts, and one in each new generation. It keeps no record of that. A stored mark would spare the pass after a restart, but a relay of 0.5.0 that still ran could then publish a new board that nobody would claim. Without a mark, the last relay to be upgraded covers all of those.

## A mixed cluster

A process of 0.5.0 drops a draft's trailing field, and its leader knows no owners. A check at the leader is therefore too late: an old hop would have stored the event with no owner, and a claim would have been answered as if it had worked. So the replica that a publish enters refuses a writer until the feature level has risen. A gateway refuses one unless its replica says that it knows writers.

A replica of 0.5.0 answers the new field with `bad_request`. The relay took that code for bad data, and would have replaced each board's waiting rows with a reset. It now knows that message, keeps the rows, and says what to do (`TooEarly`).

**Tried on real processes,** once, with three replicas of 0.5.0, its relay and its client, and ten edits a second. A new gateway on the old replicas refused a writer with 503. A new relay ran alone for 25 s, kept 249 rows, and named the cause. The old relay then sent them. The replicas were upgraded one at a time, the level was raised, and the old relay was stopped 20 s later. All 890 edits arrived in order, with no reset and no reload, and a stranger was refused on an idle board. While the early relay ran beside the old one, the busy board's page said `lagging`: the early relay's heartbeats called its rows late.

## Cost

Each publish looks up one more digest in the lane's heads, and each owned topic takes two more. Neither was measured.

## What went wrong on the way

The claim asked for resets with one `insert … select`. With nothing to reset, that still fired the application's statement triggers, which a test of an idle relay caught. It now looks first.
