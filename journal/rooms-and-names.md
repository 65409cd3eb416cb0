# Rooms and names

## The problem

`replication/relay` had 64 files in one package, `edge/port` 52 and `slices` 41. Anything in them could use anything else. Across the modules, about 50 class names stood for two to four classes each, and some central ones, such as `Door` and `Parcel`, meant nothing to a newcomer.

## How they were split

The packages were drawn from the classes' real uses of each other, so that no two would use each other. Four uses stood in the way. Two were constants in the wrong class. The relay's scheduler knew `Child`, and now knows an interface. `Publishes` took all of the port's parts, and now takes the four that it needs.

Renaming by text could not work where four classes were called `Message`. A throwaway program used the compiler's own resolution of each name, and made public only what another package uses.

| Was | Is |
|---|---|
| `replication/relay` | `message`, `state`, `copy`, `duty`, `pull`, `serve`, `repair` |
| `edge/port` | The connections, over `protocol`, `limits`, `publishing` and `wire` |
| `slices` | `serve` and `consume`, which share `message` |

The port's connections stay in one package, since each knows its `Shard` and the shard knows them.

**The cost:** many members that were private to a package are now public. `LayersTest` holds the walls in their place.

## Loops, detectors and budgets

| | 0.5.0 | Now | Goal |
|---|---|---|---|
| Control loops | 27 | 28 | 18 |
| Failure detectors | 8 | 7 | 4 |
| Budget types | 19 | At least 19 | 6 |

All three goals were missed. The loops are the design review's, checked against the tree, and the new classes that steer by what they measure:

| Question | 0.5.0 | Now |
|---|---|---|
| Admit? | 6 | 6: `AdmissionWindow`, which [took in the line's](a-window-for-any-commit-time.md), `ProposalQueueLimit`, `TopicThrottle`, `Brake`, `Turnstile`, and the new `Lobby` |
| Wait? | 6 | 6: `PublishBeat`, `Rhythm`, `Cadence`, `SliceService`, `Upstream`, `Pressure` |
| Is a link full? | 7 | 8: `RateControl`, `Egress`, `Comeback`, `Planner`, `ProbeSchedule`, `RoutePolicy`, `CarrierTrial`, and the new [`BacklogPace`](live-work-first.md) |
| Who works? | 8 | 8: [`HostJudge`, `PullCapacity`, `Placement`](one-judge-of-hosts.md), `Duty`, `Chokes`, `Fanout`, `Failover`, and the new `Spreading` |

An earlier count said 26: it took one loop off, and added none. The detectors are `FailureDetector`, which [replaced two](quiet-links.md), `Follower`, `FollowerStream`, `RemoteSources`, `Paths`, `Tunnels` and `Pipes`.

The budgets now take their sizes from [one plan](one-heap-plan.md), but their types are not merged. The review did not list its 19, so they were not counted again; `TokenRates` and `KeptRoom` have come since. The counts leave out the outbox, which lost its sweep and gained a pulse, and the timers of seals and of the feature level, which steer nothing.
