# Quiet links

## The problem

Each of 40 idle replicas sent every other a beat each 110 ms, and a status each 400 ms. A throwaway that slowed every timer cut an idle replica from 0.2 cores to 0.08. It also took 3.5 s to notice a puller's death.

## Options

| Option | Outcome |
|---|---|
| Slow every beat | Takeovers would take seconds |
| A fast beat on every link of a replica that has a duty | With eight lanes a home, all 40 have one |
| A fast beat only between a duty's holder and those whom it serves | A puller could not tell a split from a few deaths, and each dead heir would cost 2 s |
| The same, and a late beat makes the replica ask everyone | **Chosen** |

The last works because every keeper of a lane watches its puller, and the puller watches them. Any fault that could move the lane therefore makes both sides alert after 150 ms. Those who do not answer count as silent from the same moment, so the limits of 240 and 400 ms still hold.

A replica slows its beat only for a neighbour that has said that it rests. Release 0.5.0 never says so, and skips the field. In a real region of 16 with six such replicas, five replicas were frozen at once. Their pulls were taken over after 0.40 to 0.48 s.

## What it gains by itself

Frames that one idle replica of 40 sends in a second, in the simulator, with four lanes a home and two homes. Idle leaders still wrote ten entries a second.

| Connection | Before | After |
|---|---|---|
| Heartbeats and consensus | 347 to 353 | 212 to 222 |
| Statuses and copies | 106 | 49 to 59 |

In that build a leader still watched all its followers. It now watches only one whose acknowledgement is half overdue.

Real processes gained little. These are three runs each of `WARM=20 bench/regions/idle 40`, in turns on a quiet machine, with eight lanes a home.

| Cores | Before | After |
|---|---|---|
| The core thread | 0.131; 0.117; 0.112 | 0.122; 0.105; 0.110 |
| All but the compiler | 0.194; 0.167; 0.165 | 0.186; 0.162; 0.160 |

The ranges overlap, and the goal of 0.04 is far off. The core thread still wakes about 360 times a second, against 375. A bare ping never caused a turn, so the cost is probably in the turns that idle entries and 20 ms ticks bring.

## What it costs

- A replica with no duty that loses power is given up after 2.4 s, in place of 0.4. A killed process is noticed at once, as before.
- A resting neighbour has 250 ms to answer an alert.
- While a lane has no fit puller, as in a region that is cut off, its keepers are alert and save nothing.
- Regions of under 16 save nothing.

## What failed

- **A tick of 100 ms for an idle replica** was built and taken out. Consensus and publishing still tick every 20 ms, so it could save no wake-up. Its test for idleness never held either, since idle lanes grow.
- **A slightly slow host stopped standing out.** Its measured wait fell to about 0.55 ms, against a limit of 0.4. A worker's wait was timed only from the turn after the one that gave it the work. Timing it from the start gave 0.7 to 1.6 ms.

## Counts

There were 8 failure detectors, and there are 7. `FailureDetector` replaces those of `Health` and `Mesh`. `Follower` and `FollowerStream` ask `Health`, but keep limits of their own. `RemoteSources`, `Paths`, `Tunnels` and `Pipes` are unchanged. The goal of 4 was missed.
