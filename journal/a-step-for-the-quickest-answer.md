# A backlog's step ends with the quickest answer

## The problem

On 40 real replicas a 20 s cut took 28 s to heal, until viewers' p99 was under 3 s. The links needed 4.5 s. With [the pace](a-step-for-each-round-trip.md) switched off, a run on quieter hosts took 15 s, and the region's own events were no later.

The pace waited for four answers of five. Those took up to 300 ms whatever the backlog did, and the puller, its senders and its forwarders each waited for their own. The mean round trip also capped the credit and the link's rate.

## Options

Simulated, after a 20 s cut, with hosts that carry a multiple of their calm need. Each cell has the seconds until level and the slowest publish in ms, for two seeds. The tests allow 500 ms.

| | Six hosts, networks of 2.5 | Six, processors of 2.5 | Six, processors of 1.4 | Three, networks of 2.5 |
|---|---|---|---|---|
| As it was | 7.9 to 8.1; 83 to 106 | 7.8 to 8.0; 145 to 154 | 18.4 to 18.5; 265 to 268 | 11.2 to 11.4; 247 to 262 |
| No steps | 12.6; 696, and pieces crossed twice in one | 8.2 to 8.5; 1,650 | 20 to 29; 2,400 to 2,700 | 11.1; 720 to 772 |
| Steps, and a whole window of credit | 7.9; 108 to 127 | 7.8 to 7.9; 381 to 457 | 18.5 to 19; 1,485 to 1,644 | 11.3 to 11.4; 260 to 306 |
| **Steps at pullers only, ended by the first answer. Kept** | 7.9; 78 to 103 | 7.9; 133 to 139 | 18.4 to 18.6; 207 to 281 | 11.3; 246 to 259 |

So deleting the steps lost. On real processes with thin networks it also made the returning region's own p99 664 ms, against a limit of 515. A fixed speed of three times real time was not built, since two of these scenes carry less.

One measured input stays: the kernel's count of the core thread's wait. To go five times real time with answers of 90 ms, a step must be 450 ms, and a step of 300 already fails on thin networks. Only that count tells the two cases apart. On the real hosts the first answer took 30 ms at a share of 0.3, 65 at 0.5, and 100 to 200 at 0.65.

| A step is 150 ms, and | The returning region's own p99 on thin networks, ms; the machine's load on 32 cores |
|---|---|
| The old pace | 243 at 37 |
| 2 s times the share | 360 at 46, and **1,159 at 69**, which fails |
| **3 s times its square, up to 1.2 s in all. Kept** | Not measured: its one run failed at a load of 207, with a calm p99 of 443 |

The square was chosen from the figures above, and did not run in the trials below. A second reader, a model, found that the first form had dropped the limit of 1.2 s.

Gone are the senders' gates, the mean round trip, the lanes' mean lag, and the cap on credit that came from them. The limit of 100 MB/s stays for copies that are read from disk.

## What else held the lanes

| Change, by itself | Scene | Without | With |
|---|---|---|---|
| Credit follows the bytes that arrive, not the entries stored | [56 MB of arrays](bugs/backlog-of-arrays-crawls.md), on real processes | 65 s | 6 s |
| A sender whose turn comes late still says that the rate held it back. Its receiver had seldom doubled the rate | Hosts that pause for up to 30 ms, and a link of 5.8 feeds. Four seeds and six | Level after 10.8 to 12.1 s | 9.4 to 10.2 s, and 14.1 in one |
| A backlog is not spread over a link that carries its own | Three homes, links of five feeds, 2% loss. The lag after 4 s, for six seeds | 13.9 to 20.3 s, mean 17.4 | 12.2 to 16.0 s, mean 13.5 |
| Bytes behind a hole use no credit | The second scene | | No clear gain |
| A parent with no helper keeps its requests, full or not | The third scene | | No change. Kept as the simpler rule |

The third came from a trace. Once the first overshoot had limited a link, every lane skipped ahead and asked the other three regions for the rest. Their links were as full. Some lanes had nothing in order for 5 s, while the hosts that needed those seconds most had little to store.

## Real hosts

One run each. The last two rows shared their hosts. Those, and the second row's, were much quieter than the first's.

| | Median lane level, s | Last lane | Viewers' p99 under 3 s | The region's own p99, s |
|---|---|---|---|---|
| 0.8.0, on noisy hosts | 11.2 | 27.8 | 28 | 2.4 |
| The new steps, credit and late turns | 7.6 | 16.4 | 17 | 1.4 |
| And no spreading | 6.9 | 11.3 | 15 | 1.1 |
| 0.8.0, as its control | 8.4 | 12.6 | 14 | Not read |

Neither new run refused a publish in the heal.

**Viewers gained nothing on quiet hosts,** where the old pace held little back. The aim was 0.6 of the control, and the goal 9 s. Lanes are level 1.5 s sooner. The gain on noisy hosts is inferred from the run with no pace, and was not measured. Most keepers are level after 4 to 9 s. The last are on hosts whose two cores are full: they store about 25 s of their eight lanes each second, or three times real time, and the worst only twice. The work is spread over the port, the core, slices and applying, and no thread has over a fifth. Several of them also forward 30 to 50 MB/s of copies. Two such hosts are 5% of the viewers, so they set the p99. The next things to try are forwarders chosen by speed, and slices from a quicker keeper while a replica's own copy is behind.

## What failed

| Try | Result |
|---|---|
| [A limited rate doubles again after two clear rounds](a-step-for-the-quickest-answer.quick-rise.patch) | The worst seeds were level 2 s sooner. But a live region behind the same egress was 750 to 820 ms late in four seeds of eight, against 260 to 290 in all |
| A small entry counts only for its bytes | No-op entries then carried a thin lane's time for free, and publishes took 800 to 1,080 ms in place of 400 to 520. The next entries now count for that time |
| Asking first for six times the lane's rate, in place of four | Up to 2 s sooner in the simulator. Not tried on thin networks, and not kept |

**Wrong guess.** That viewers trailed the lanes because copies are read from disk, or lack credit. The late keepers were short of processors.

## Cost

A step is longer on a host that waits for processors, so a host that is short of both network and processors makes live work wait longer than before. A home no longer paces what it sends: only credit and the link do.
