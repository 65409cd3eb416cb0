# Routing a publish

## The problem

A publish must take any working path to its home, and be refused at once from 2 s after there is
none. It may be refused only if no copy can have reached a log.

## Options

These were compared on paper; only the last was built.

| | Why not |
|---|---|
| Follow the relay tree backwards | The tree follows spare capacity in the other direction, and only a lane's porter knows it: one more hop in every region |
| Path vectors | After a home dies, regions try each other's stale paths in turn. With four 200 ms hops that hunt outlasts the 2 s. |
| Send a copy down every path | "One attempt is stored at most once" would need an id for each attempt in the log |
| Follow the freshest sighting (chosen) | |

A sighting is "this home was committing at time t". It can only age as it is passed on, so following
the freshest leads towards the home, and no withdrawal has to travel: 1.9 s after the last commit
every region gives up at the same moment. A lost majority and a lost path are the same case.

Each replica has two partners in every other region, so that one can stop or die without a pause to
dial another. One of them keeps changing while that region's home lanes look dead, to find the
majority side of a split.

## Left as it is

A publish that is out when its link fails gets 504, even with a key. Retrying for the caller would
be safe, but would answer a first attempt with `duplicate: true`.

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
from another region that was sent to the frozen replica itself still waits 1.5 s: on a long link,
one lost packet is over half a second of silence.
