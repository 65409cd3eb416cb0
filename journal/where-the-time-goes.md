# Where the time goes

## Questions for real machines

1. Does a load host of four cores carry 20,000 viewers, storm included, or does it need six? Five regions need that many on each. The network is a tunnel whose cost one machine cannot show. Eight replicas and four load hosts answer it.

   **Six.** ba699b99 ran once, with two load hosts of each size. In the storm, timers ran 79 and 146 ms late at the p99 on four cores, and 11 and 12 ms on six. The generator's own part of a return was 1.5 and 3.0 s, against 0.3 and 0.4. The generator takes one core, and the tunnel 1.6. It cost 4 core-hours.
2. What does a replica of 40 take with two lanes, and with eight? Do ten starved hosts still make the region late, and are a heal and the death of 13 no slower? One machine holds 16 one-core replicas with no distance between them, so it cannot say. One region of 40 can, beside ba699b99 on the same hosts.
3. Where does the time go at the full size, and what breaks there? Only five regions have five large homes, and links that fail one at a time.
4. Is a full host slow to commit because the kernel gives the core thread no more than it gives a shard or the compiler? On forty real hosts every busy thread got about a quarter of a core. One machine has no tunnel, and no room for a large region on two cores each. A region of 24 is the smallest whose replicas do the work of forty's.

   **In part.** [The trials](a-slower-beat-on-a-full-host.md) took 123 core-hours, on two sets of hosts. The second also showed what the changes to storms, healing and refusals do where packets are dear.

## One region of 40

**This is a fifth of the full size.** Question 3 is open. The first run here was so much worse than 0.7.0 that five regions would have shown the same fault at four times the price, and the budget has room for about two such runs.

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
