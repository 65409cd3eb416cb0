# Columns

## The problem

Every replica took, wrote and indexed the whole world's feed, 30 MB/s at the full load, though its viewers
watch about a tenth of it. On 40 machines that left no slack: a storm took 24 s to clear, and one slow host
cost seconds. With a fifth of the foreign feed, standing in for this design, the storm took under 5 s.

The old way is 2733247, or any later commit with `Layout.DEFAULT` set to one column.

## Options, by arithmetic

| | As it was | 8 keep all | 8 columns of 5 | 4 columns of 10 |
|---|---|---|---|---|
| MB/s into a replica | 30 | 30; the others 8 | 10.5 | 13.3 |
| Ten minutes on disk, GB | 18 | 18 | 5.4 | 7.2 |
| 13 random deaths leave a lane with no keeper | never | 0.002% | 1.6% | 0.0001% |

Eight that keep all would put every replay of a storm on those eight. Eight columns would need a replica
to be promoted when one is lost. Four need no promotion, so only they were built.

## Decisions

**A client's route never changes.** The plan was to switch subscribers from the local index to slices when
a lane was deleted. But the last release already admits a replica's certificate as a gateway's. So a new
replica takes slices from its first moment, from old neighbours if need be, and deleting a lane is nothing
to its own clients.

**The folder stores a number from 0 to 3, and no count.** The column is that modulo the count, so growing
from 31 to 32 only deletes. It is an empty file whose loss costs one copy, so the format did not change.

**The config's guess at a column orders the pullers.** With the old order, the first keeper in each lane's
list would have been anyone, and some would have pulled three lanes. Listing the presumed keepers first
deals one lane each, and makes first contacts and donors keepers with no further code.

**Old gateways need not go first.** A replica that one uses says so, and nobody deletes until it has gone.

## What the first version got wrong

- It gave a taker one source for each column. While a region went from four columns to two, the first
  replica to restart found nobody with a whole column of the new kind. A taker now always splits the lanes
  four ways.
- It counted as keepers only those with a whole column. While a region went from two columns to four, the
  last old replicas then saw too few, and `/stopz` never let them stop. It now counts lane by lane.
- A home of the last release asks any three replicas of a region what they hold, and three cannot cover four
  columns. So a replica answers for a lane that it does not keep with what that lane's puller last said.
- A gateway took its own region's lanes from the columns too, and lost them with a column, though every
  replica has them. They now have a source of their own.

The audit found the last. The others came from reading the operator's procedures against the code, or from
the scenario written for the first. Random seeds found none: they never change the layout, and they judge
progress only once the faults are over.

## Measured

| | 2733247 | With columns |
|---|---|---|
| What the median replica of 20 takes in, of a foreign feed of which its viewers watch a twentieth | 1.08 | 0.62 |
| Into a replica of 40 at the full load, on 40 machines, MB/s | 31 | 10.8 |

The second row is one run each, and both were overloaded. [Performance](../docs/performance.md) has the rest.

**The upgrade.** Regions of 3 and 16 and a gateway, with peer TLS, went from 2733247 one process at a time
under 200 publishes a second. All 50,864 were acknowledged, and nobody was reset. Nothing was deleted while
the old gateway ran, and every surplus lane was gone 10 s after its successor was ready.

**Real processes.** A region of 40 on one 32-core machine, fed 400 events a second by a home 30 ms away, at
282893a. Three runs, in ms from publish to read, the link included:

| | p50 | p99 | Worst |
|---|---|---|---|
| Calm, lanes that the viewer's replica keeps | 37.5, 37.4, 37.5 | 45, 44, 44 | 119, 52, 49 |
| Calm, the other lanes | 39.4, 39.1, 39.1 | 49, 48, 48 | 121, 59, 55 |
| A keeper in use is killed | | 54, 49, 52 | 89, 61, 100 |
| One is frozen | | 55, 50, 244 | 577, 556, 484 |
| 13 of 40 are killed | | 110, 106, 140 | 247, 213, 241 |
| A column is lost for 25 s with 10 s retained: the other lanes | 37.6, 37.6, 37.7 | 210, 219, 277 | 413, 419, 467 |

So the hop costs 1.7 ms, and 4 at p99. The lost column came back on empty folders, and every viewer was
level 5.6 to 6.2 s after its processes were started. Nobody was reset or disconnected. The last row's tail
was not looked into. The other price is that a replica with no neighbour can replay only a quarter of
the other homes' topics.

**Failures, in the simulator** (`ColumnFaultTest`), as the most that any taker's lag rose:

| | ms |
|---|---|
| Its keeper dies | 20 |
| It freezes, or is slow to apply | 283 and 383 |
| 13 of 40 lose power, with a puller and its standby, on a link of 166 ms | 1,007 |

The last is the relay's floor, and no cost of columns: 400 ms of silence, one round trip for the heir to
meet the home, and one to subscribe. A second standby would save a round trip.
