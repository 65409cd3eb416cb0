# Choosing a parent

The rules in this entry are gone; [planning the trees](planning-the-trees.md) has what replaced them.

Each region chooses its own parent for each lane. Safety does not depend on the choice: the fence
and the sender's check hold for any policy. This entry is about the policy, which was wrong in five
ways before it was right.

## What we took from prior work

We read the abstracts of the papers and of RFC 8966 and RFC 7868, and a tutorial on DUAL's
feasibility condition, not the full texts.

| Work | Taken | Left |
|---|---|---|
| Sprinkler (Geng and van Renesse, Middleware 2013) | Two layers: between data centres, and within each | Collecting superseded events. Subscribers need every one |
| Babel (RFC 8966), DUAL (RFC 7868) | Accept a parent only on a condition that no descendant can meet, and keep a fallback ready | Their condition is on a distance. A log has a better number, its position, which needs no queries or sequence numbers to recover from starvation |
| SplitStream (Castro and others, SOSP 2003) | Stripes whose inner nodes differ, so that all share the forwarding. Lanes are the stripes | Surviving a lost stripe by coding. A lane reroutes instead |

An earlier spike modelled the loop check exhaustively, and found cycles whenever the child judged
from adverts. So the sender judges. If it accepts a child that is merely level, the simulator finds
a cycle on its first seed.

## What went wrong

| First try | How it showed | Now |
|---|---|---|
| Leave a parent after 275 ms of silence | A region of 40 on saturated machines made about 700 route changes in 3 minutes with no link fault. A paused process looks like a cut, and when it is the home's porter or the reader itself, no detour helps | Leave only once another region advertises more than we have. Wait up to 550 ms where the detour is short enough to afford it |
| Advertise the queue measured on one's own link | The measure restarts with each switch, so a region seconds behind looked healthy. Under an egress cap in the simulator, lanes moved in circles and lag passed 16 s | Advertise lag. The same case settles on one copy a lane in under 3 s |
| Call a parent starved when another's news of the home is 0.7 s fresher | The home itself always looks fresher than a congested region, so lanes went back to the link they had just left | A parent is starved only after 1.2 s with no sign at all, and any bytes are a sign |
| Make moves against the stripe order wait, so that two regions do not swap | Behind a link capped at half its feed, the latest event took 2.9 s | No wait, and a long queue counts double: 2.3 s (one run each, on a busy machine). A swap is harmless, since both requests stay parked |
| Fail a trial if the lane's own lag grows | Found by reading: when the detour is what fills up, lag grows anyway, and the lane never returns | The rule applies only while the lane is keeping up |

## Why a second link

A link with data on it goes quiet for a whole round trip whenever TCP waits for its window or a lost
packet. At 400 ms that is longer than the 300 ms in which a cut must be noticed. A second connection
that carries only a beat is never limited by its window, and seldom loses a packet at the same
moment. We did not build the single-link variant.

## Why trials

A full or lossy link looks perfect once its lanes have left. With a hold-down alone, lanes would go
back, suffer and leave again for ever, only less often. Padding shaped like the lane finds out
without moving anything, and opens TCP's window before the lane arrives. The price is wasted bytes,
and a queue when the padding shares the lane's own bottleneck: under an egress cap the first trials
raised p99 from 0.4 to 1.0 s for 4 s. A trial now also ends when the lane's lag rises.

## Striping without a planner

When no region keeps up, those that pull a lane from the home follow whichever of them comes first
in an order that rotates with the lane's number. That needs no agreement, and it reached three times
the direct rate on the packet-level network, so a tree planned by the home was not built.

The plan was to move one lane at a time. But a move takes over a second to show its effect, there
are eight lanes, and the goal is 5 s. So each lane judges for itself. A lane that is working its
backlog off stays, but most leave, and trials bring back those that fit.

## The fence

The old parent stops, and then the new one is asked. Overlapping the two would save a round trip,
but needs a fence chosen in advance and a buffer for entries that arrive early. A planned switch
over a 200 ms link delays some events to about 0.6 s, and switches are rare, so we kept the simple
form. What matters more is how much is on a full link when it is left. The kernel keeps an eighth
of the credit unsent, and the rest waits in the log, where another route can have it. At first a
link was also given only that much in one turn. A busy sender then carried 3 to 5 MB/s of the 10 to
20 it needed, because its credit followed its own low rate. Now a late turn may send more.

The fence has a price on a very thin link. Capped at a quarter of its feed, a link is left only
after 6 to 8 s against a goal of 5, where half takes 3. Closing it would be quicker, but would send
a second copy over working links, and the promise comes first.

## Cubic, not BBR

On real machines the 400 ms link alone had a p99 of 550 to 800 ms. We first blamed credit, and then
packet loss. Neither was needed to explain it: on the emulated network the same rate gave 218 ms
under cubic, and a lower one 520 to 720 ms under BBR, which those machines use by default. Links now
ask for cubic. Two runs of that switch on a busy machine gave 570 and 250 ms, so where BBR is the
default it is still best to change the default. A link that is behind does borrow BBR:
[catching-up.md](catching-up.md) says why, and how "full" has changed since.
