# Lanes in teams

**This lost, and is kept as [a patch](lanes-in-teams.patch).** On 40 real hosts, eight lanes in teams left 1,089,000 publishes unacknowledged, much as [two lanes](how-many-lanes.md#two-lanes-on-40-real-hosts) did. It has not been tried since [a leader's copies were bounded](copies-that-feed-themselves.md). The patch also needs `Placement.mayBeOffered`, which says that a neighbour's link has not choked. The scene that failed, at the end of this page, was a warning, and moving teams to larger regions only hid it.

## The problem

[Two lanes](how-many-lanes.md#the-default) cost less than eight, but a home's count can never change. Among 40, each of eight leaders wrote at its own moments, through its own forwarders. So every replica paid eight times in each gap for a read, an fsync, an acknowledgement and a notice of commit, and sent each request to eight leaders.

## Options

| Option | Verdict |
|---|---|
| Leaders write at the same moments, by a shared clock | It shares fsyncs, but no packet. A spike of it gained little. Not built |
| One message for several lanes | Only lanes with one leader can share one, and their frames share a packet as it is. No new format is needed |
| One leader for all eight | A home's whole load on one host, which is what kept one lane from being the default |
| **Two leaders with four lanes each, and one tree of forwarders for each four** | Built. On the wire and on the disk it is then a home of two lanes |

Lanes 0 and 1 are placed as before. The rest follow them, so no rule of placement was added, and elections know nothing of teams beyond a shared order of preference. Leaders of 0.7.0 would spread the lanes out again, so teams wait for feature level 4.

## What it gains by itself

A simulated home of 20, with teams turned on at that size, and 4,800 events a second in arrays. Counts are for each replica and second, on one seed.

| | Eight leaders | Two teams | Two lanes |
|---|---|---|---|
| Writes to neighbours | 2,850 | 640 | 500 |
| fsyncs | 580 | 140 | 125 |
| An acknowledgement: p50; p99, ms | 12; 14 | **17; 23** | 17; 23 |

The gap between batches follows a leader's load, so here it grew from 6 ms to 17. That explains the later answers, and over half of the saving. At full load all gaps are 24 ms, and the saving is at most fourfold.

On real processes, `LANES=8 bench/publishing/lanes 32` ran in turns with the build before, on one machine of 32 cores. The newer build also has [batches in flight](batches-in-flight.md).

| | Before | After |
|---|---|---|
| The median replica's cores, calm | 0.60, 0.60, 0.59 | 0.56, 0.55, 0.56 |
| The busiest's | 0.79, 0.80, 0.79 | **0.86, 0.86, 0.87** |
| The median's, idle | 0.28, 0.32, 0.31 | 0.31, 0.27, 0.30 |
| An acknowledgement: p50, ms | 113, 118, 123 | 71, 53, 58 |
| p99 | 684, 1,401, 528 | 557, 254, 229 |
| Refused in those 10 s, of 300,000 | 71,201, 57,534, 63,208 | 0, 33,588, 42,637 |
| Delivery's p99 once a leader is frozen, ms | 1,180, 1,122, 885 | 725, 659, 717 |

The machine kept up with neither build, so the cores are understated, most of all before. The refusals were not traced to a home. In the third run before, the frozen replica led nothing. The guess had been a saving of 0.1 core. The other homes' 32 lanes cost what they did, and teams there would need the pullers to follow too.

## What it costs

- A leader has four times the work, and its death stalls half of the home's topics, as with two lanes.
- A forwarder passes on half of a home, where it had at most three eighths. It is no longer given both halves while another could take one.
- **Teams began at 16 replicas, and `SlowHostTest#aRegionThatItsDutiesSaturateDoesNotPassThemRound` failed.** Its hosts wait up to 200 ms for each lane that they lead, so a team's leader fell silent for long enough to lose an election. Teams then began at 32, where they save most. That scene has not been played among 32, and would probably fail there too. So would a home of two lanes, if it charged by load.
