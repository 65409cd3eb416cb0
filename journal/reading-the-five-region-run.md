# Reading the five-region run

`c280e7bb` played `five-regions.yaml` once, on 200 replicas and 100 load hosts of four cores each. The check found nothing lost. But the times were far worse than those of 0.5.0, and the generator called nine phases of eleven spoiled. The run of 0.5.0 had other hosts and a lighter generator, so it is no control.

A figure here is **shown** by the report, the logs, the final metrics or the hosts' samples. A cause that was only reasoned from those and from the code is marked **inferred**. Nothing was run again, and no fix was tried.

Times are seconds from the first phase. The link faults came 5 s late: the cap lasted from 110 to 136, and Sydney's cut from 165–168 to 185–187.

## The generator's share

### Four load hosts were full

These four resent the most TCP segments, and each phase's longest stall was on one of them.

| Load host | Busy cores while viewers first dialled | When calm | Busy and stolen, 5 to 25 | The same, in the burst | Resent a second, 5 to 25 | In the burst |
|---|---|---|---|---|---|---|
| One in Sydney | 3.3 | 3.3 | 3.9 | 3.8 | 3,624 | 2,773 |
| One in Singapore | 3.1 | 3.1 | 4.0 | 3.8 | 3,682 | 1,387 |
| One in Lisbon | 2.9 | 3.0 | 3.8 | 3.6 | 1,185 | 172 |
| Another in Lisbon | 2.5 | 2.9 | 3.6 | 3.9 | 224 | 1,282 |
| The usual one | 1.9 to 2.5 | 2.6 | 3.0 to 3.3 | 3.0 to 3.3 | 23 | 54 |

A load host has 5% of its region's clients, so one sets the region's p99. The longest stall was 9.6 s.

**Inferred:** these hosts had slower processors, and ran out of them. They needed more time for the same work even before the first publish. Steal alone was not the cause, since the three hosts that lost most never had the longest stall. Nor had the conductor's host, which took 0.4 cores more than usual. Load hosts' threads are not sampled, so the shares of the collector, the compiler and the tunnel are unknown.

The servers timed no acknowledgement above 5 s, where the generator saw 20.6 s. Oregon and Virginia had no such host, so their viewers show what is Lantern's:

| The burst's p99 in s, from | To Oregon and Virginia | The same in 0.5.0 | To Sydney |
|---|---|---|---|
| Oregon, Virginia and Singapore | 0.5 to 0.8 | 0.15 to 0.3 | 4.1 to 4.3 |
| Lisbon | 1.9 | 0.6 to 0.7 | 4.7 |
| Sydney, whose publishers stalled too | 2.3 to 2.5 | 0.3 | 4.3 |

So about half of the worst p99 is the generator's, and the rest is still worse than in 0.5.0. The servers agree: from 114 to 118, those of Oregon and Sydney logged a usual lag at their viewers of 1.5 to 2.1 s. In the storm, Oregon's viewers had a p99 of 0.8 to 1.1 s, against 0.8 to 0.9 in 0.5.0.

### Far processes' last tallies were lost

Figures by replica and the times of return are sent as a process ends. Many never arrived.

| Region | Round trip to the conductor, ms | Viewers reported in `after`, of 400,000 | Predicted |
|---|---|---|---|
| Lisbon | 2 | All | All |
| Virginia | 120 | 250,000 | 304,000 |
| Oregon | 200 | 240,000 | 240,000 |
| Singapore | 300 | 200,000 | 160,000 |
| Sydney | 400 | 100,000 | 80,000 |

**Inferred:** `LoadProcess` pings every 500 ms, and stops reading at `Bye`. An unread pong makes its close a reset, which discards what it has yet to send. The chance of that is the round trip over 500 ms, which gives the last column. `LoadProcesses` takes a broken connection for a `Bye`, and warns of nothing.

So "99.9% back" rests on 356,527 of 600,000 viewers. The untouched regions' refusals and drops are too low. A violation in a process's last tally could be lost in the same way. The audit's answers come earlier, and are awaited.

## The first 25 seconds

Publishers retried 338,515 events in the first 5 s. The servers answered `outcome_unknown` 17,203 times in the whole run, and gave no other error that is retried. So nearly all those retries followed a closed connection.

**Inferred:** a server closes a connection that makes no request in 10 s. The publishers opened 80,000 at about second -42, left them unused, and dialled them all again after each close. The servers' client ports show a wave of work at -11, and another at -1. So the first publishes met closing connections, and 80,000 TLS handshakes ran beside cold code.

The cold start is also Lantern's. The compilers took 0.54 of a replica's two cores, and eleven replicas turned sick by second 13. Oregon's servers timed 0.8% of the whole run's acknowledgements above 1 s. The tail after second 5 is mostly the generator's: the median replica's p99 in `warm-up` was 0.33 s in Oregon and 0.34 s in Virginia, but over 3 s in Lisbon and Singapore.

## The burst

| Second | Replica | Cores stolen | What followed |
|---|---|---|---|
| 108.3 | A leader in Lisbon turns sick | 0.35 | Its lane has four more leaders in 10 s |
| 110.5 | One in Singapore, sick since 79, falls behind | 1.8 | It sends 9,998 viewers away |
| 114.3 | A leader in Sydney turns sick | 1.8 | It hands its lane over, and sends 7,867 away |
| 114.6 | The Lisbon lane's third leader turns sick | 0.03 | It sends 3,070 away, from 115.5 |
| 115.7 | One in Oregon turns sick | 0.2 | It keeps its viewers |
| 117.9 | Another in Oregon turns sick | 1.8 | It keeps its viewers |

Handovers are not logged, so leaders were told by their `append` threads. The trouble began before the cap did.

**Sydney made 19,300 of the 20,328 refusals, though its own rate had not risen.** They were spread over its doors, and most came from 118 to 121. The lane's heir led from 115 to 123. Its compilers took up to 0.66 cores, its `append` thread 0.16 where other leaders' took 0.02, and its process 1.9 of its two. **Inferred:** its code for leading was cold, so its queue stood for the 2.5 s after which a leader refuses.

**Lisbon's first heir sent three times as many bytes as the other leaders,** from 110 to 113. Publishers then retried 12,338 events in two seconds, and Lisbon counted 12,332 `outcome_unknown`. The fourth leader won an election. **Inferred:** followers were late, so `Fanout` sent to them directly, which made the leader later still.

From second 25 on, replicas turned sick 25 times. In 16 cases over a core was being stolen, which was so for 4% of all replicas' time. In six of the other nine the collector was marking, which it did for 7% of the time. Those six include both of Lisbon's in the table.

| Suspect | Verdict, all inferred |
|---|---|
| Larger batches, `3bb0b0ac` | Not the trigger, since a batch grows only behind a queue. It may have enlarged the heirs' first batches. Sizes are not recorded |
| Reading once a beat, `de870d64` | Nothing points to it, and nothing clears it |
| The copy tree, `ecf09b93` | Unlikely. No link had a backlog when the trouble began |
| Shedding sooner, `55ff7e53` | Two of the three that shed were truly starved. It probably tipped the third, whose viewers lagged 1.7 s as it turned sick. The limit was 2.1 s before, and is now 1.3 |
| No excuse for leaders, `aa644f13` | It needs a usual lag of over 1 s. Lisbon had none, and Sydney's leader was truly starved. It probably made five leaders sick in the heal, where none shed and nothing was refused |

## Calm acknowledgements

The p50 of 74 ms, against 47, is the servers' own. The generator's timers were 0.2 ms late at the median. Virginia had the least trouble, and its servers timed 81% of the run's acknowledgements above 50 ms. Over 99% of fsyncs took under 10 ms.

**Inferred:** the beat costs 15 to 25 of the 27 ms. A publish can wait half of a 10 ms beat in its door's inbox, at the forwarder, at the follower, and at the door again. It also waits for the commit before its own, which is slower by the same hops. The simulator's [price for the turns alone](one-turn-a-beat.md) was 18 ms.

The one-region runs showed only 25 against 30 ms, because four fifths of their publishes went to homes of three. In the later one, the region of 40 itself timed 96% above 50 ms. The median replica now takes 0.93 cores, against 1.05 under the lighter load of 0.5.0.

## The heal

**The backlog was gone at second 197, 10 to 12 s after the links returned.** Sydney's median replica usually receives 17 MB/s. It received 18 to 21 from 186 to 189, 39 to 46 until 194, and 17 again from 197. The median delivery was back to 225 ms at 196. The report says "never" because it wants every pair under 1 s through the last second. Sydney's slow load host was still stalling, and a replica fell behind at 218.

The heal itself sent nobody away: no replica failed its readiness check between 148 and 218.

| Viewers sent away in `healed` | Why |
|---|---|
| About 10,000 in Singapore | A host lost 1.8 cores to steal, and shed them all from 218.7 |
| About 10,000 in Singapore, 8,000 in Sydney and 1,500 in Lisbon | `Spreading` was refilling the replicas that had shed in the burst. The split is estimated from the final counters and the partial tallies |

In the whole run `Spreading`, which 0.5.0 lacks, moved 32,756 viewers, and shedding moved 36,148. It gains little for that. A balancer that takes the emptier of two sends only one viewer in 20 to the one empty replica. In `healed`, Lisbon moved about 1,500, and its emptiest replica gained 549, ordinary reconnections included.

## What to change

Before the next run:

1. Have a load process read until the conductor closes. Fail a run in which a process ends without its `Bye`.
2. Have each publisher's connection make a request as it opens. A first phase of 15 s at a tenth of the rate should do the same with no code, but it also warms the servers.
3. Give load hosts six cores, which makes the run a sixth dearer. The free choice is `viewers.heartbeat_s=25` with `viewers.round_trip_s=0`. That matches the run of 0.5.0, but is lighter than real pages, and its saving is unmeasured.
4. Sample the generator's threads, log handovers, and keep the servers' metrics at each phase's end.

In the server:

1. Make `Spreading` stop when the emptiest replica gains little of what is sent away.
2. Bound what a late leader sends directly, and keep the code for leading warm on its heirs.
3. Let no single marking cycle make a leader sick.
4. Compare a beat of 5 ms with that of 10, by the large region's own `lantern_ack_seconds`.
