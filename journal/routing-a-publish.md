# Routing a publish

## The problem

A publish must take any working path to its home, and be refused at once from 2 s after there is
none. It may be refused only if no copy can have reached a log.

## Options

These were compared on paper; only the last was built.

| | Why not |
|---|---|
| Follow the relay tree backwards | The tree follows spare capacity in the other direction, and only a lane's porter knows it: one more hop in every region |
| Path vectors alone | After a home dies, regions try each other's stale paths in turn. With four 200 ms hops that hunt outlasts the 2 s. |
| Send a copy down every path | "One attempt is stored at most once" would need an id for each attempt in the log |
| Follow the freshest sighting (chosen) | |

A sighting is "this home was committing at time t". It can only age as it is passed on, so following
the freshest leads towards the home, and no withdrawal has to travel: 1.9 s after the last commit
every region gives up at the same moment. A lost majority and a lost path are the same case.

Each replica has two partners in every other region, so that one can stop or die without a pause to
dial another. One of them keeps changing while that region's home lanes look dead, to find the
majority side of a split.

## When the link fails under it

Sightings found a way round a cut, but not round a full or lossy link, where they still arrive: with
8 Mbit/s offered to a link capped at 3, 69 to 100% of publishes failed. And one that was out on a
TCP link when it failed could only get 504, since a second copy might be stored too.

| Option | Verdict |
|---|---|
| A reliable link for each hop, as before | The hop owns what is in it, so a cut still costs a 504 |
| Name each attempt, and remember the names at the home | On paper. Each copy needs its deadline converted at each hop, and each name must be kept until no copy can arrive, which a clock that jumps makes unknowable |
| One stream from end to end, whose segments take any route (chosen) | Its memory of what it has taken is one number. It is a `Pipe`, so deadlines cross it as they cross any link |

The price is that a lost segment holds up the publishes behind it for a round trip, which parity
makes rare, and more code: the routes are now path vectors as well as sightings. Sightings still
decide when a home is given up, so the hunt for a path cannot outlast the 2 s.

| In the simulator, 8 Mbit/s over 200 ms, four seeds | Failed | Slowest answer |
|---|---|---|
| Cut | none | 1.25 s |
| Cut one way | none | 1.0 to 1.25 s |
| Capped at 3 Mbit/s, with a free detour | none | 1.1 s |
| The only link loses 2% | none | 1.0 s |
| Both paths capped at 6 Mbit/s | up to 3%, with 429, as the caps are found | 3.0 s |

On real processes, with 1,500-byte packets on a shared machine and one run each, none failed either.
The slowest answers were 1.4 s for the cut, 1.2 s for the cap and 1.0 s for the loss; 0.4 s is usual.

I tried giving a deadline back half the round trip that changing clocks takes from it, to reach
homes up to 2.2 s away. The simulator then wrote a publish later than 3 s after it was sent, on a
path that was slow in one direction only. The rule was worth more than the reach.

## A leader that falls silent

A publish sent to a frozen leader waited 1.5 s for the link to be given up, though another replica
led after 0.5 s. Its caller could not retry meanwhile, so that was the outage it saw.

| Option | Verdict |
|---|---|
| Send it again to the new leader | The old one may have committed it, and the log does not say which attempt an event came from. Safe only with a key, and then wrong about `duplicate` |
| Close silent links sooner | A pause that costs no election would then cost 504s |
| Answer 504 when the leader changes | A handover would fail publishes that the old leader was about to answer |
| Answer 504 when the leader has changed and the old one has been silent for 500 ms (chosen) | |

Only the last was built. In the simulator, from a freeze to the stored retry took 1,505 ms before.
It now takes under 650 for a freeze, a power cut and an isolation, on five seeds each. A publish
from another region that was sent to the frozen replica itself still waits for its tunnel to be
given up, since until then the silence may be a cut with a way round.

## Two paths that have room only together

When the direct link was found full, all of a flow moved to the detour, and overran that too. `FarPublishTest` needs 1,600 of 1,700 publishes answered by the end, and about 40 are always on their way.

| Heavy traffic on the quicker, full link | Answered, in eight seeds | Seeds under 1,600 |
|---|---|---|
| None, while the detour has no known limit | 1,535 to 1,662; mean 1,614 | 2 |
| All that the link grants | 1,589 to 1,660; mean 1,633 | 1. The link stays full, and goes on losing segments |
| **Every second segment, within that grant** | 1,600 to 1,665; mean 1,639 | None, nor in six more |

Up to 54 publishes are still refused in the first seconds, so the margin is thin.
