# Columns of whole homes

## The problem

With one lane for each home, a region of 40 had one column, and [fell 17 s behind](one-region-runs.md#one-lane). The guess was that the pullers could not copy to so many. That run's samples and logs bear it out.

| | 8 lanes, 4 columns | 1 lane, 1 column |
|---|---|---|
| What a puller copies | An eighth of a home, to 9 neighbours | A whole home, to 39 |
| The most that one host sent, calm, in MB/s | 99 | 1,121 |
| That host's core thread, in cores | 0.23 | 0.77 |

The byte counts add up all of a host's interfaces, so a tunnel's bytes count more than once. Only their ratio means anything.

In the first 4 s, four hosts sent about 450 MB/s each, and the median host 25. Three of the four called themselves sick 6 to 8 s into the load, and the fourth at 14 s. Their heirs then sent as much. From 20 s on, three hosts did nearly all the copying of four homes, so one probably had two.

One thing was unexpected. Keeping every lane was cheap for those who did not pull: applying, the log, the segments and the index took 0.16 core in all. With eight lanes those and the slices took 0.29.

## Which column keeps a home

No rule can be even, unmoved by a change of regions, and free of stored state, all at once.

| Option | Verdict |
|---|---|
| A hash of the home's name | It needs no state. But four homes fall in four columns only 9% of the time |
| The position in the config file, and lanes move when that changes | Removing one region would copy gigabytes between columns, and processes would disagree during the rollout |
| Each folder records its own choice, and consumers search for each lane's keepers | No setting is ever needed. But a consumer needs a source and two spares for each lane, and replacements slowly drain a column. Not built |
| **The position in the file, to which folders and peers hold it** | Chosen. Adding a region last needs nothing. Removing an earlier one needs a line, `column_order`, which the refusal spells out |

Each region skips its own place. Otherwise five homes in four columns would leave most regions with one column that keeps two homes, and one that keeps none.

## What it costs

Uneven homes load columns unevenly, in disk and in a storm's reads. That was the reason for [the first choice](how-many-lanes.md#columns), and it still holds.

## On real machines

One run of each on a region of 40, with fba52053. None lost an event.

| | 8 lanes | 2 lanes | 1 lane |
|---|---|---|---|
| A replica's cores, calm | 0.98 | 0.79 | 0.72 |
| The worst 5 s, calm | 0.67 s | 0.32 s | 0.75 s, where one column had 17.3 |
| Acknowledgement p50; p99 | 30; 236 ms | 29; 164 ms | 22; 578 ms |
| Publishes refused, calm | None | None | 9% |
| Level after a 20 s cut | 13 s | 26 s | 20 s |

The run with eight lanes came first. One host had two cores stolen throughout it, and [fresh hosts](the-data-path.md#on-real-machines) probably cost it 0.04 core. In trouble, two lanes refused 460,000 publishes and eight refused 135,000. So fewer lanes now work in a large region and are much cheaper, but they did worse under faults.

The one lane's leader was not short of processor when calm: its core thread took 0.34 core, and numbering 0.09.
