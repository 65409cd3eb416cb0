# Keeping a home's events in some regions

**The problem.** Every region stored every home's events, so a tenant's account number was on another continent's disk a second after it was published. Detours and forwarded publishes also passed through any region. `residency.test.ts` starts by showing both on real processes.

[The design note](../design/residency.md) has the rules. Except where a figure is given, the options below were weighed by reasoning, and not built.

## For a home, or for a project

A lane mixes projects in one hash chain, so the relay cannot leave one out. A list therefore belongs to a home, and a tenant chooses its home.

## Where the rule lives

| Option | Verdict |
|---|---|
| Filter at the transport | One place, but a tunnel's segments do not say whose events they hold, and the cores would wait for ever for what it dropped |
| Keep every lane in every core, marked as another column's | The cores already know such lanes. But a lane that has been let go never comes back while the process runs, so widening would need a restart |
| Record the list in the home's log | No stale file could leak. But an unlisted region cannot read that log, and it must know the list to refuse clients |
| **Give the cores only the lanes that the region keeps** | Chosen. Narrowing and widening reuse the paths of a removed and an added region |

A `write_only` region could safely carry the publishes of a home with no list. That would need a second rule beside `keeps`, for one more detour through a region that is small by design, so it carries none.

An unlisted region's revocations could safely pass through another unlisted region. But that region would have to offer a route, and a listed region with a stale file could then take it. So it offers none.

## Stale files and missed orders

[An outside test](outside-test-of-residency.md) restarted an unlisted replica on an old, wider file, and later one of the home. Mending each file left the narrower list only pending, so events reached the unlisted region's disk. Two replicas that were down during an order leaked in the same way.

| Option | Verdict |
|---|---|
| A wider list waits for an order too | Not built. A changed file is promised to be taken up by itself, and a missed order would still leak |
| A start never widens a list | Not built. A replica that was down during a real widening would stay narrow, and a running one could still be given an old file |
| Narrow whenever another replica is narrower | Not built. A replica that missed a widening would delete the others' copies |
| **Ask the other replicas, and count the orders** | Chosen |

It has two costs. A replica that starts while a region is silent waits up to 3 s for it. A wider list waits for a silent region that it concerns, or for an order. Replicas that hear nobody who had the order still cannot know of it.

## Beside 0.5.0

The first idea was to refuse every publish to a home with a list until the feature level had risen. A new cluster reaches that level only once all its regions have formed, so one late region would have stopped the home. The refusal now starts only once an older process has been heard.

A folder of 0.5.0 has no record of what is in force. Upgrading with a list in the file would have deleted copies with no order. Such a folder now counts as having kept everything.

This was tried once on two real regions of one replica, upgraded from 0.5.0 with a list in the new file. Publishes and reads went on, and `lantern config apply` refused both while the releases were mixed and during the trial. After `lantern upgrade finish`, it left no file of the home in the other region.

## Two regions behind one egress

In `OneBuildingTest`, a write-only home and a listed region share an egress, and two listed regions are far away. The home's feed is 300 kB/s. The figures are the worst reported lag of any listed region, in ms, in each 10 s after the cap began. Each row is one simulated run.

| The egress holds | 0–10 s | 10–20 s | 20–30 s | 30–40 s |
|---|---|---|---|---|
| 3 feeds | 785 | 721 | 734 | 928 |
| 1.6 feeds | 2,285 | 2,609 | 1,473 | 1,573 |

The planner moves lanes to the neighbour in the building, which relieves nothing. With 1.6 feeds it also chains the two far regions within 20 s, and the backlog stops growing. They still lagged by about 1.5 s at the end. A setting that names shared egresses was not added, and the guide asks for room instead.

## No cost without a list

The simulator played the same 34 seeds before and after the change: 24 of random faults, 6 with columns and 4 with changing files. Every count in its output was the same. Two of the last four failed at the same millisecond on both sides, with two pullers for one lane. In the one that was traced, a new replica had started before the old puller's file listed it, so the two could not hear each other.

## What the console got wrong

The console took a home with no standing for an unknown feed, which keeps its header amber. It now says `not kept`. The outbox relay had one set of addresses, so it could not serve two homes that share no region. It gained `--home`.
