# One judge of hosts

## The problem

Eight loops decided who leads, pulls and serves, and each corrected another. At full scale, a region that returned from a 20 s cut sent 30,600 viewers away. One keeper was 7.2 s behind against a usual 1.0, with a wait of 0.5 ms for a processor. It was merely the last to finish. Four smaller bugs were open in the same code.

## The rule

`HostJudge` gives a host one verdict, with one probation. A host pulls no more than its measured capacity. A lane moves between well hosts only if that evens the leads, or else the duties. [The design note](../design/health.md#placement) has the figures.

## What each change gains by itself

All figures are from the simulator, before and after the change.

| Change | Scene | Before | After |
|---|---|---|---|
| A shared backlog is excused while the replica gains | One of five takes longer to clear a 20 s cut | Sick | Well |
| Quicker proof for a starved host | It runs for 1 s after a pause of 3 s | Viewers go after 5.2 s | Under 4 s |
| Capacity in lanes | [A thin replica covers for another](bugs/thin-cover-keeps-its-backlog.md) | 4.4 s behind after 12 s | Under 2 s |
| Round trips in the blame of a sender | [A link with room for half its feed](bugs/thin-link-moves-lanes.md) | Lanes move on some of 16 seeds | On none |
| Leads even out, one at a time | [Eight lanes on five replicas](bugs/uneven-leaders.md) | One may keep 3 | 1 or 2 each, on 12 seeds |
| A sick source of slices is left at once | Three of 40 wait 200 ms for a processor: the others' reported lag at p99, ms, on three seeds | 1,101; 892; 840 | 981; 913; 880 |

The last row shows no clear gain. Its calm figure is 520 to 640 ms, since a reported lag overstates by a trip. The rule stays because it has one condition fewer.

## Options

| Option | Outcome |
|---|---|
| One elected planner for a region | Not built. A region with no majority must still be fed, and a gateway hears no heartbeats |
| Placement as a function of who is well, with no memory | Not built. Each return of a replica would move a lane, even where that evens nothing |
| Evening the sum of leads and pulls alone | Not built. A replica that returns would be given every lead before its pulls came back |
| A quicker proof of lag for all hosts | Not built. It would move the viewers of a host that has paused once |

## Wrong guesses

- **Only the last to finish a backlog looks sick.** Logs from real hosts showed that the first to start does too: 257 ms of waiting against a usual 13, at the same lag of 18 s. So gaining is measured on each lane, and not on a home's stalest.
- **A backlog is shared if the usual lag is over 1 s.** Among three replicas, one neighbour's pause made it so. A replica that stuttered was then sick after 8 to 12 stalls or more, in place of 4. Its own lag must be over 1 s too.
- **Any puller should have room to clear its backlog in 10 s.** Three replicas that can only carry a feed together were then 2.6 s behind a minute later. For a minute after a lane has found room nowhere, a tenth to spare is now enough.
- **A measurement always needs 3 s.** One lane had to pass four thin replicas, and one round was inconclusive, so it was 13 s behind after 20 s. A puller that inherits a backlog is now measured in 2 s.
- **A neighbour that meets no queue shows that the link has room.** Not if it pulls nothing. With the shorter measurement, lanes behind one thin link changed puller three or four times in 20 s. An idle neighbour is now believed for one move only.

## On 40 real hosts

One run, read from its logs. Network interrupts took half a core of each replica's two, and other tenants took up to 1.9.

| Scene | What happened |
|---|---|
| A 20 s cut heals | No viewer was sent away, and no replica was `behind`. Four were still found sick, at waits of 48 to 128 ms against a usual 3 to 5. The likely cause is that a paced backlog gains too slowly to count as gaining |
| Warm-up | Two replicas sent away 22,000 viewers. The first was right to: its viewers were 5.4 s behind against 0.9. The second fell sick at 34 ms against 1.6, when its viewers were only 0.63 s behind against 0.59. It stopped being ready 2.8 s later, and shed about 11,000 in 3 s |
| Three hosts are starved | They were sick after 1.5 to 3 s, and a fourth after 6 s. The worst 5 s had a p99 of 1.16 s, against a goal of 0.4 |
| 13 are killed | Every logged takeover came within 0.21 s of the first, and nobody fell sick. Other homes' events had a p99 of 1.8 to 2.3 s, against a goal of 1, while 147,000 viewers reconnected. 254 publishes were refused |

In that last scene the region's own events had a p99 of 6.8 s. About 12,600 publishes were retried 7 to 8 s after the deaths, while most were acknowledged as usual. So they seem to have waited for a timeout, and not for a leader. Where they waited was not found.

Shedding has no measure: a replica sends away a sixth of its viewers every 100 ms, which is faster than its lag can answer. Shedding a share and then waiting should be tried next.

## Counts

These include [the failure detector](quiet-links.md).

| | Before | After |
|---|---|---|
| Loops that decide who works | 8 | 7: `HostJudge`, `PullCapacity`, `Placement`, `Duty`, `Chokes`, `Fanout`, `Failover` |
| Probations of a host | 2 | 1 |
| Timestamps in the rule for thin hosts | 5 | 3 |
| Named constants in `health`, those classes, `Choke`, `Mesh` and the statuses | 102 | 109 |

So the goal of one loop was missed, and the constants grew. `Duty`, `Fanout` and `Failover` take the one verdict, and `Duty` also takes the capacity. Each still has a reflex of its own for a path that is late, which no verdict on a host can see. `Chokes` is the neighbours' judgement of a leader's network. It could join `HostJudge` if heartbeats told each replica how late its bytes arrive.

## What is left

- Forwarders are chosen with no regard to who pulls.
- In the simulator, 13 of 40 lost power while three more were starved. The others' lag reached 1.2 to 2.1 s at p99, against 1.5 to 1.8 before. It was not traced.
- On real hosts, one cold replica of three was found sick under its first load, at 141 ms against 16. No rule excuses that.
