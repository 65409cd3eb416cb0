# Hiccups and refusals

## The problem

[A region of 40 on real hosts](one-region-runs.md) refused 215,000 publishes of a load that it could carry. No log names the limit behind a refusal, so the cause was inferred:

- Every refusal was in the region of 40, and all its doors refused alike.
- They came in bursts of a few seconds, while the acknowledgements' p99 was 0.6 to 2 s. Most bursts came as some host fell sick.
- The smallest burst refused single events of arrays, after 434 ms at the median. That fits a leader's queue limit. Larger bursts had a median near 100 ms, which fits an overloaded door.

`HiccupTest` gives each lane and door that region's load, and slows every host for a while. It showed the same order. A lane commits 1 MiB at a time, so its queue stands once a commit takes over 420 ms. The leader refused after 500 ms of that, and its first refusal tipped each door into a probe.

## What each change gains

Refusals in the simulator, on one seed, at 2,400 publishes a second:

| Every thread waits up to | Before | A leader's queue may first stand for 2.5 s | Also, a cold door passes its first 1 MiB |
|---|---|---|---|
| 150 ms, for 2 s | 414 | 0 | 0 |
| 300 ms, for 2 s | 1,195 | 0 | 0 |
| 500 ms, for 1.5 s | 349 | 0 | 0 |
| 300 ms, for the load's first 1.5 s | 3,460 | 626 | 0 |
| 150 ms, for its first 2 s | 3,604 | 1,532 | 1,084 |
| 150 ms, for 6 s | 6,036 | 5,383 | 5,500 |

In the last row the lanes really store less than they are offered.

**The price** is paid by a new home that stores under 1 MB/s and is flooded at once (`SuddenFloodTest`). Of eight seeds, seven had a late refusal before, at 1.4 to 2.8 s. Six have now, at 2.9 to 4.5 s. That was measured before the cold rule was narrowed to doors whose first answers are slow.

## What failed

| Option | Result |
|---|---|
| A floor of 2.5 MiB, or of 1 MiB, for a door's first 2.5 s | The same gain, but that flood was refused after 3.5 to 4.9 s in every run |
| The first 1 MiB for every door | Ten flooded doors drifted to answers of 1.3 s |
| A probe's window follows the present answer time | No clear gain in five long scenes: 27,200 refusals against 26,800 |
| First attempts wait as when calm, while only retries exceed the rate | 4 of 24 hard `overload` seeds were well too late, against 5 |
| The same, with more room for retries and probes | 3 of 24, which is too little for more state |

Those hard seeds have five replicas, one project and arrays of 64 KiB. A trace showed doors that probe for seconds with room for two requests, while another door's raised base lets it fill the home with retries. Nothing there points to uneven leaders.

## Shedding

I meant to ration shedding, since one replica had sent 11,000 viewers away in 3 s. Its samples showed that other tenants were taking 1.1 to 2.1 of its host's cores. The two other replicas that shed unasked were losing 0.4 to 1.7. So they were right, and nothing was rationed.

The three hosts that were starved on purpose shed too late. Their viewers had to lag twice the usual 650 ms, plus 150, though that usual lag is mostly distance. A starved host's viewers may now lag only 300 ms more than is usual. Its proof also starts before it is found sick.

## The 7 s after 13 deaths

The generator redialled about 7,800 publishers' connections, and gave each a request before its TLS handshake had ended. The counts fit handshakes that waited behind the returning viewers until the generator's timeout of 6 s: 12,600 events were retried then, and few of them were duplicates.

## Kept values

A project's share of the room for kept values counted only what the present leader had lately seen it add. After a restart, a project that had filled its share stored 191 of 200 more values. Each kept value now carries 16 bits of its project's digest, so every replica knows what each project holds. A longer memory in the leader was not built, since each election would still have erased it.

## The next run on 40 real hosts

That run had the changes above, other changes, and other hosts. It refused nothing when calm or in its storm. It refused 21,000 in its first 5 s (78,000 before), 39,000 while healing (18,000), and 75,000 after 13 deaths (254). Each burst came as the acknowledgements' p99 passed about 1.6 s. While healing, the figures fit one slow lane, yet up to three quarters of the region's publishes were refused. Two more changes followed, which that run did not have:

| Change | By itself |
|---|---|
| A request that later ones have overtaken takes no window, and its refusal begins no overload | With one lane answering after 2.9 s, a model door kept out 1,682 of 5,000 requests before, and none after |
| A shared backlog does not excuse a slow leader in a large region | Not measured. One host that was losing 1.2 to 2 cores had been found sick only once the backlog was gone |

With both, 18 of 20 `overload` seeds passed, against 19 before them. The failures were well too late, as above.

Three real replicas on one core each were then offered 73,000 publishes a second for 5 s, each on a new connection. Three runs of each build took turns on a quiet machine. Of a nominal 29,300 a second, 0.5.0 stored 72, 82 and 75% in time, and this build 76, 87 and 71%. Both stored the whole load afterwards. One run on a busy machine, with one core for the generator, stored nothing in or after the spike. It had no control.

## A flood beside many small projects

On 40 real hosts, one project's flood of 150,000 events a second got 99,000 of the others' publishes refused in 20 s. The others were 5,000 projects, which sent 30,000 a second in mixed arrays. A door counts all such arrays as one party, and that party was too large to be light.

`SmallProjectsTest` models one door with those proportions. The table gives the small projects' refused arrays, of about 2,500 during the flood.

| Capacity, over their rate; a commit's time | Before | They ask little while one project asks for twice their sum | They are then light, even if the home stores less than they ask (chosen) |
|---|---|---|---|
| 1.5; 50 ms | 846 | 2 | 2 |
| 2; 150 ms | 1,381 | 115 | 25 |
| 1.5; 300 ms | 1,742 | 1,052 | 230 |
| 3; 400 ms | 1,133 | 270 | 171 |
| 1.3; 500 ms | 1,849 | 1,511 | 469 |

Many of the rest come in the flood's first 4 s, when it has filled a calm door's window. The real run also had acknowledgements of 3 s, which this change does not address.

Twenty new `overload` seeds then gave 18 passes, as before. Both failures had five replicas and one project. In 94100006 a quiet project was not stored in time, and 94100014 stored 49% of its capacity in time. Neither was traced.
