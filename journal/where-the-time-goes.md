# Where the time goes

## Questions for real machines

1. Does a load host of four cores carry 20,000 viewers, storm included, or does it need six? Five regions need that many on each. The network is a tunnel whose cost one machine cannot show. Eight replicas and four load hosts answer it.

   **Six.** ba699b99 ran once, with two load hosts of each size. In the storm, timers ran 79 and 146 ms late at the p99 on four cores, and 11 and 12 ms on six. The generator's own part of a return was 1.5 and 3.0 s, against 0.3 and 0.4. The generator takes one core, and the tunnel 1.6. It cost 4 core-hours.
2. What does a replica of 40 take with two lanes, and with eight? Do ten starved hosts still make the region late, and are a heal and the death of 13 no slower? One machine holds 16 one-core replicas with no distance between them, so it cannot say. One region of 40 can, beside ba699b99 on the same hosts.
3. Where does the time go at the full size, and what breaks there? Only five regions have five large homes, and links that fail one at a time.

   [Below](#five-regions-of-40).
4. Is a full host slow to commit because the kernel gives the core thread no more than it gives a shard or the compiler? On forty real hosts every busy thread got about a quarter of a core. One machine has no tunnel, and no room for a large region on two cores each. A region of 24 is the smallest whose replicas do the work of forty's.

   **In part.** [The trials](a-slower-beat-on-a-full-host.md) took 123 core-hours, on two sets of hosts. The second also showed what the changes to storms, healing and refusals do where packets are dear.
5. Do the mended doors still refuse a burst or a cold start, and would four or two lanes, or no slower tempo, make a large home quicker? The model of the doors missed the fault once, and one machine has no forty doors with dear packets. One region of 40 plays `surge.yaml` with each, beside ba699b99.

   [They led to another fault](stalls-that-pass-for-a-full-network.md).
6. With the doors and the pacing mended, is the final design better or worse than 0.7.0 at the full size? The last run had no control, and one region has only one large home.

   **Better in most phases, and slower to heal.**
7. The slowest 1% waits at a few hosts that lose time, and a heal waits for the backlog's pace. Which of the changes that go round those waits shortens its hop, and do they together beat 0.8.0? One machine has no stolen time, no tunnel that drops packets, and no room for 40 replicas of two cores. One region of 40 is the smallest that has shown this tail. It plays once with each change turned on and off in turns, and then beside 0.8.0.

   [Those hops shrank, but the hosts were quiet, and the heal got slower](the-tail-and-the-heal.md).

## The final design on five regions

bef11ca8 and then ba699b99 played `five-regions.yaml` on the same 350 hosts, for 465 core-hours. [The manual](../docs/performance.md#five-regions-of-40) has both columns, and [the report](five-regions-bef11ca8.txt) the rest. Neither had a violation. The generator spoiled the first 5 s of the first run.

Other tenants took 0.3 core from the median host, five times as much as in [the run before](#five-regions-of-40). So these times cannot be set beside that run's, and one pair on such hosts shows only large differences.

| Phase | Limit | Took | Half of the replicas | 90% | Last | Computing; in the kernel | Threads waiting for a processor | Disk | Stolen from the last one |
|---|---|---|---|---|---|---|---|---|---|
| The first 5 s | 0.2 | 3.4 | 2.8 | 3.2 | 4.4 | 1.19; 0.34 | 3.3 | 0.01 | 1.9 cores |
| The next 30 s | 0.2 | 6.9 | 4.5 | 5.7 | 9.0 | 0.95; 0.38 | 2.6 | 0.01 | 0.3 |
| Calm | 0.2 | 6.5 | 1.5 | 5.6 | 7.6 | 0.75; 0.38 | 1.9 | 0.02 | 2.3 |
| A link flaps | 0.63 | 7.7 | 1.0 | 6.5 | 10.0 | 0.69; 0.34 | 1.5 | 0.02 | 1.3 |
| A storm: 99.9% back | About 1 | 10.6 | 8.9 | 14.5 | 22.4 | 1.01; 0.39 | 2.9 | 0.01 | 0.3 |
| A burst on a capped link | 0.63 | 5.6 | 3.9 | 5.2 | 7.5 | 0.75; 0.38 | 1.8 | 0.02 | 0.7 |
| Readers stall | 0.2 | 2.8 | 1.4 | 1.9 | 3.8 | 0.70; 0.37 | 1.6 | 0.02 | 1.9 |
| Ten hosts starved | 0.2 | 4.2 | 3.2 | 3.5 | 6.8 | 0.70; 0.34 | 1.6 | 0.02 | 0.5, and it was one of the ten |

- **The tail is now most of the time.** When calm and in the flap, half of the replicas had 1 to 1.5 s, and a tenth over 5. The latest were mostly in one region at a time, and some had little stolen. So they probably waited for a puller or a source on a bad host. That was not traced.
- **The heal is worse than 0.7.0's,** here and on one region: 24 s against 16, and 28 against 19. Those count from the first old event to arrive until a second's p99 was under 5 s, or under 3 on one region. Live work now goes first, and the tempo is slower, but neither is shown to be the cause.
- **The doors' mend held at the start:** 8,287 refusals, where the run before had 292,000, and this control 37,000. The burst still had 281,000, over half of them at one door, against the control's 725,000.
- [Viewers were still held back](stalls-that-pass-for-a-full-network.md) on some hosts that had lost one or two cores, and in Sydney's heal.

## The final design on one region

These ran on one set of 96 hosts, after [four trials](stalls-that-pass-for-a-full-network.md). All of them together took 484 core-hours, of which about 35 went on a control that never started. [The reports](one-region-78845920.txt) have more.

| `noisy.yaml`, worst 5 s | 78845920 | ba699b99 |
|---|---|---|
| Cold; warm-up | 3.6; 3.1 | 3.1; 6.2 |
| Refused in those; viewers dropped | 78,101; 2,183 | 147,234; 19,825 |
| Calm; refused | 2.5; 0 | 7.6; 8,283 |
| The median replica's cores, at 30 to 50 s and at 85 to 95 | 1.05, 1.07 | 1.27, 1.06 |
| 99.9% of the storm is back; refused | 9.5; 0 | 12.8; 13,708 |
| The backlog of the cut is gone; refused | 28; 151,672 | 19; 29 |
| Ten starved; refused; dropped | 4.0; 5; 30,236 | 10.5; 0; 55,661 |
| 13 die; refused | 5.4, spoiled by the generator; 11,407 | 4.5; 0 |
| Subscriptions [behind at the end](bugs/viewers-ended-behind.md) | 117 | 506 |

The heal's refusals were all at Singapore's three replicas, and none at Sydney's doors. They were not traced.

**`zone-lost.yaml`,** at 78845920. While the flood ran alone, no other project was refused, but their worst 5 s was 7.2 s. Once 13 replicas died in the storm, 170,347 of their publishes were refused, and 99.9% of the viewers were back after 51 s.

**`old-cursors.yaml`,** at 835e68f5, is the first run past `retention` at this size. The replicas' memory stayed at 2.5 GiB as logs expired.

- The small homes' hosts had 24 GB free, where I had not checked that they had 25. They ran short at 550 s, and refused 23.5 million publishes until expiry had made room. So the phases of expiry had less load than planned, and say little about p99.
- 147,000 viewers then replayed 70 million events. Half were back after 51 s, and 99.9% after 77. Replicas used 1.65 cores, of which the port took 0.52 and the old logs' readers 0.36.
- Their cursors had 60 s left, and 274 subscriptions were reset as `expired`. The generator counts any reset as needless, so the run fails. The longest replay covered 604 s, which fits cursors that had really expired. They were not checked one by one.

## Five regions of 40

**This is the run before the last,** at the full size: 200 replicas, 2 million viewers and 150,000 events a second, on 350 hosts of four cores. c3354949 played `five-regions.yaml` once. It checked 756 million deliveries with no violation, and the generator spoiled no phase. [The report](five-regions-c3354949.txt) has each second.

It took 279 core-hours, of which 122 went on starting the hosts. A control would have cost 150 more, and left too little for a run of the final design. So there is none, and nothing here says whether 0.7.0 would have done better.

| Phase | Limit | Took | Half of the replicas | 90% | Last | Computing; in the kernel | Threads waiting for a processor | Disk | The last one |
|---|---|---|---|---|---|---|---|---|---|
| The first 5 s | 0.2 | 4.1 | 3.6 | 4.0 | 4.6 | 1.31; 0.40 | 3.7 | 0.00 | A slower host: 1.0 core stolen, against 0.13. But all were late alike |
| The next 30 s | 0.2 | 9.7 | 6.5 | 7.1 | 12.7 | 1.02; 0.40 | 2.7 | 0.01 | A slower host, which sent its viewers away: 0.35 stolen, against 0.10 |
| Calm: a delivery | 0.2 | 0.40 at p50, and 3.5 at p99 | 1.3 | 1.6 | 6.3 | 0.85; 0.42 | 2.2 | 0.02 | A slower host: 1.2 stolen, against 0.07 |
| A link flaps | 0.63 | 1.9 | 1.2 | 1.5 | 3.0 | 0.78; 0.38 | 1.7 | 0.02 | A slower host: it needed 1.5 cores for what took the median 1.2 |
| A storm: 99.9% back | About 1 | 11.1, and half in 4.3 | 10.0 | 11.4 | 16.9 | 1.18; 0.42 | 3.7 | 0.01 | A slower host: 0.40 stolen, against 0.17 |
| A burst on a capped link | 0.63 | 5.6 | 2.5 | 4.4 | 9.8 | 0.84; 0.43 | 2.3 | 0.02 | A slower host: 1.9 stolen |
| Readers stall | 0.2 | 2.1 | 1.3 | 1.5 | 3.1 | 0.80; 0.42 | 1.9 | 0.02 | A slower host: 0.33 stolen, against 0.04 |
| The backlog of a 20 s cut | 4.5 | 20 | 17 | 21 | 24 | 0.82; 0.39 | 1.9 | 0.02 | Its puller waited 18 s for the link or its sender |
| Ten hosts starved | 0.2 | 4.6 | 3.3 | 3.7 | 11.7 | 0.76; 0.38 | 1.8 | 0.02 | One of the ten. But half of all 200 had 3.3 s, so they waited for Oregon's lanes |

Times are in seconds. The columns and the limits are [as for one region](#where-it-went-at-58ba072e-with-eight-lanes), with two exceptions. A flap or a cap needs its detection and a detour. The backlog's three times are those of the lanes' pullers, from the heal's scheduled second; the links came back about 5 s after it, and "Took" counts from then. The median load host of each region saw nearly the same p99 as the totals, so these are not the load hosts' stalls.

- **No host was idle, and none was quite full.** The median replica had 1.2 cores, and its host's tunnel 1.4. Two of its threads were waiting for a processor at any moment.
- **The trouble is shared.** Half of the replicas had 1.3 s when calm, which is most of the way to the 90%. A region of 24 had 0.6 s. The likely reason: forty lanes each depend on a leader, forwarders and four pullers, and among 200 hosts some of those are always slow.
- **What stands in the way** is that, and a replica that still takes five times its floor. [A reading of the logs](reading-the-second-five-region-run.md) follows each row.
- On 2 of 200 hosts the training lost a port to an outgoing connection, it seems: both ports were above 16,384, and `FreePorts` assumes that the kernel lends none under 32,000. Their caches were kept.

## One region of 40

**This is a fifth of the full size,** and an earlier build.

`noisy.yaml` ran on the layout `one-region`: 440,000 viewers, 150,000 events a second, 400 ms to Lisbon and back, and an MTU of 9,000. There were two sets of 96 hosts, and each column is one run. All six checked about 140 million deliveries, with no violation. The cut came 3 s late in the first run, and up to 3 s early in the others. The two sets took 280 core-hours.

| | First hosts: ba699b99 | 2ca48ef2, 2 lanes | Second hosts: ba699b99 | 58ba072e, 8 lanes | 58ba072e, 2 lanes |
|---|---|---|---|---|---|
| Calm, 30 to 50 s after the start: worst 5 s | 6.6 | 28.7 | 0.67 | 2.9 | 0.62 |
| Calm, at 85 to 95 s | 0.43 | 0.50 | 0.45 | 1.1 | 0.49 |
| The median replica's cores, in those two | 1.32, 1.11 | 1.20, 1.00 | 1.35, 1.18 | 1.44, 1.18 | 1.10, 0.94 |
| 99.9% of a storm is back | 12.8 | 11.6 | 15.9 | 17.6 | 11.6 |
| Level after the cut | 24 | Over 30 | Over 30 | Over 30 | Over 30 |
| Ten hosts starved: worst 5 s | 12.5 | 4.6 | 13.1 | 5.1 | 6.3 |
| Refused then; viewers dropped | 42,632; 75,627 | 96,851; 68,537 | 45,882; 95,290 | 0; 3,665 | 26,157; 1,295 |
| 13 die: worst 5 s; refused | 5.9; 91,030 | 2.7; 3,945 | 6.1; 27,254 | 7.0; 109,890 | 5.0; 209,267 |
| Not acknowledged, of 32 million | 178,000 | 1,311,000 | 233,000 | 146,000 | 415,000 |

Times are in seconds. A sixth run, of 2ca48ef2 with eight lanes in teams, left 1,089,000 unacknowledged. Its other figures are lost, since I gave the hosts back before checking that its result had been copied. The new builds' viewers deflated their requests, which 0.7.0 declines. Three replicas of the first run had a profiler.

### Where it went, at 58ba072e with eight lanes

| Phase | Limit | Took | Half of the replicas | 90% | Last | Computing; in the kernel | Threads waiting for a processor | Disk | The last one |
|---|---|---|---|---|---|---|---|---|---|
| Calm: a delivery | 0.2 | 0.31 at p50, and 1.1 at p99 | 1.4 | 1.7 | 2.4 | 1.03; 0.41 | 3.4 | 0.01 | A slower host: 0.22 core stolen, against 0.14 |
| A storm: 99.9% back | About 1 | 17.6 | 12.0 | 13.9 | 19.7 | 1.15; 0.41 | 4.1 | 0.01 | A slower host: 0.46 stolen, against 0.16 |
| Level after a 20 s cut | 4.5 | Over 30 | 27 | 29 | Over 30 | 0.96; 0.42 | 2.8 | 0.01 | The same host as when calm |
| Ten hosts starved | 0.2 | 5.1 | 3.9 | 4.2 | 4.7 | 0.84; 0.42 | 3.3 | 0.01 | One of the ten. But the best well host had 3.5 s, so all waited for something shared |
| 13 die | 0.65 | 7.0 | 4.8 | 5.3 | 5.9 | 1.23; 0.40 | 4.0 | 0.00 | No different: every survivor was full |

The replicas' columns give each one's own time, or the p99 of its worst 5 s over all homes. "Took" is for all viewers of the worst pair. Cores are the median replica's, of two, until 90% had finished. `bench/machines/sample` reads them from the kernel, and `lantern bench report` prints them. Time in the kernel is mostly `send`. Waiting is summed over threads, so it can pass two. The rest of each host, mostly its tunnel, took another 1.4 of the four cores.

The limits are earlier estimates. A delivery needs the link's 0.2 s. A storm gives each replica 3,300 returns of about 0.5 ms, on 1.75 spare cores. A heal needs the backlog over the links' spare rate. A death needs its detection and one trip over the link.

### What that says

- **The machines are busy.** The tail from 90% to the last is small, but for the storm. Disks wait for nothing. So each replica must be given less to do, and it has not been: with eight lanes it takes what 0.7.0 takes, and over four times its floor of 0.25.
- **What stands in the way** is flat. When calm the port has 0.44 to 0.49 core, the core thread 0.27, and the compiler still 0.08 to 0.19. [The port's cost](the-port-and-its-floor.md) is one `send` and one sealed record for each delivery.
- **Two lanes save a fifth, and refuse more** whenever their two leaders are short of time. So large regions keep eight.
- **Starved hosts no longer lose viewers or publishes,** but every viewer is still 4 s late. We have not traced what the well hosts waited for.
- **The eight-lane run was slower when calm than its control.** It was the first on fresh hosts, as was the worst run of the first set, so the order may be the cause. Nothing has shown that.
- **These hosts are slower than [earlier ones](one-region-runs.md),** where 0.7.0 took 1.07 cores and healed in 13 to 18 s.

### Wrong guesses

We made two lanes the default, and led eight in teams, on figures from one machine. There a copy to a follower is nearly free. On real hosts [a leader's copies fed themselves](copies-that-feed-themselves.md). The region should have run an hour sooner.
