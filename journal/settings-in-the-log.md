# Settings in the log

[What is in force](../design/settings.md) has today's rules. This page says how they came about.

## What came before

In 0.6.0 each process decided from its own file and folder, asked a few peers, and took silence for consent. Models that were testing it found 21 ways in which that deleted events, leaked them or stranded a region.

The first answer was a set of guards, which were never released. Each order stamped the settings that it changed, and replicas merged their records.

| What happened | What follows |
|---|---|
| Once orders spread, [a drill's folder gave its orders to the real cluster](bugs/stray-folder-orders-the-cluster.md) | A setting must belong to a history, and go when that history goes |
| The cure for that [let a restore undo a narrowing](bugs/restore-undoes-a-narrowing.md) | No stamp can show whose history it is |
| A tester found five faults in the merging within half an hour | Each setting needs one writer |
| [Events outran an order](bugs/events-outrun-a-narrowing.md) | The two must travel by the same way |

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose word on a log counts? | That of a copy which is level with a working home | The highest version. A drill's can be higher, and a restored home's is lower |
| How does a barred region hear? | By the questions that replicas already put to each other | In a sender's refusal. Only pullers would hear it, and nobody would hear of a widening |
| Who may lengthen a time? | Most voters' files | Any voter's. One machine from an old image would undo an order as soon as it led |
| Who owns `write_only`? | Each home, as part of who may get its events | The region itself. A sender would then need two logs to judge one event |
| What if a whole home is restored from before a narrowing? | Other regions widen only if their own files agree, and [records recall the order](bugs/restored-home-reopens-a-list.md) | Holding a new epoch's sending against its voters' files. That would carry out a pending narrowing |
| What does a rebuilt home start with? | What others recall of its log, as far as its file agrees | Their word alone. It may be from before a narrowing |
| What about orders during an upgrade? | They are refused, except to remove a region | Keeping the merging for that hour. Or refusing all, when a dead region would block both the level and its own removal |

The design had expected each piece of an entry to carry the position of the newest change of list. That was a wrong guess: a replica sends only from its committed log, so one look at that log is enough.

## Mistakes on the way

- A replica whose file still listed a removed region counted the removal as done, and then needed a second order. The `settings` world found that in its third seed.
- A home that was rebuilt within seconds believed its lost log's settings, and took no order until it restarted. A mutant that went uncaught led to that.
- A home that looks for lost events may commit nothing, so the runbook's order to shorten `max_hold` could not have ended that wait.

## What it costs

- A home with no majority takes no order. While it is down, a region that missed a narrowing keeps and serves its old copy.
- An order takes a few seconds longer, since it is committed before it spreads.
- A replica looks up a lane's newest configuration each time that lane grows, and for each message from another region's puller.
- Each configuration entry grows by about 20 bytes, and the name of each region.
- Below level 3, idempotency keys last 5 minutes even under a shorter `retention`.
- The merging is gone, but the record, the questions and the witnesses of lanes stay. Barred regions, gateways and unfinished upgrades need them. So the server did not get smaller.

## What it does not cover

- A publish in transit is in no log. Two replicas that both missed a narrowing can still pass its text through a barred region, before the home refuses it.
- If every region is restored from before an order, the order is pending again.
