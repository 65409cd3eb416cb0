# Pieces belong to the lane

## The problem

About one simulator seed in 500 brought a piece into a region twice, with no failure to explain it.
We suspected the fence between two parents, and it was innocent in every case that was traced. A puller
that stepped down threw away what it had received and not stored: pieces behind a hole that it could not
fill, or whole entries that a slow disk had not taken. Its successor fetched them again.

The judge saw only a few of these. It excused a second copy whenever a nearby link had been silent at any
time since the first was sent, and a hole usually comes with such a fault.

## Options

| | |
|---|---|
| The old puller keeps the duty until it has stored everything | What 0.2 did, with three ways to give up. A hole that only its successor can fill then stalls the lane: 13 s in `HandoffTest` |
| The successor waits out the old parent's lease | It misses the cause, since the pieces are dropped after they arrive. A throwaway build took a cut from 0.5 s to 1.8 |
| The lane owns the pieces, and they are handed to whoever has the duty | Chosen |

The successor also needs the old puller's guard: how far its subscriptions had got. Without that it could
not store whole entries while the home is out of reach.

In the simulator, with a 200 ms link, three replicas a region and 8 runs each. The delay is the worst 5 s's p99:

| The fault | 2733247, ms | 4b36415, ms | Second copies, before and after |
|---|---|---|---|
| The puller drains, at 5% loss | 862 to 1,702 | 778 to 1,002 | None |
| The puller's disk hangs | 1,563 to 1,661 | 587 to 963 | 5 to 15 pieces; none |
| The parent is killed | 658 to 721 | 658 to 720 | None |

The second row's delay also gains from quicker verdicts on [health](../design/health.md), which came between
the two commits. The third shows that a neighbour's word still counts. Deleting that rule would have
satisfied the old judge, and cost 180 ms in the throwaway build.

## The judge

It now follows each copy, and asks the replica whether it still has it. A copy that was held and is gone
fails the run whatever the links did. A silence excuses the first copy only if it came before that copy was taken.

Three things that the promise allows had to be taught to it: a neighbour's word, a choked link that brings
nothing of one lane, and neighbours that hear each other over 300 ms late. So did one limit. After a home
has lost its history, pieces of both histories can lie together, and are told apart only when an entry
fails its check. We thought of tagging pieces with their sender's epoch. But a new epoch keeps the old one's
start, so a differing tag proves nothing, and an advert can be 250 ms older than the piece.

## What the sweeps then found

Each is now a scenario, with a mutant beside it. All but the first were in 0.2.

| Seen as | Cause | Cure |
|---|---|---|
| A sound disk was suspect, in 4 seeds of about 800 | The simulator's workers share a thread, and so shared a staging buffer. This one has no scenario | No I/O between staging and writing |
| A second copy after a pause | An order crossed the parent's waking. The puller gave it up 55 ms after asking | The parent refuses orders for a round trip. Making the puller wait that long would have slowed every cut |
| The same after a restart | A new process was held to its predecessor's beat, while an order was on its way to it | It gets time to answer |
| The same after a pause of 280 ms | A neighbour's word was inferred from the size of its side, and a third replica had died | The advert names who is lost |
| A neighbour with everything was passed over | Its loader spent 150 ms on each read that departed readers had left, 80 in all | Such reads are forgotten |
| Two pullers for 50 ms | A lane was free just as one replica's rank rose. Each went by what it last knew of the other, and took it | A better rank must be 250 ms old to take a free lane |
| Two regions stood still for good | A planned move set the fence ahead, on a parent stuck in a dead epoch | A parent that stalls for 1 s is stopped at once |

The waking and the restart would not reproduce in scans of 50 to 100 timings. Their tests check the rule itself.

One second copy is left alone. On a thin link a no-op entry waits to share a datagram, and goes late if its
sender freezes then. It holds no event, and its path has fallen silent.
