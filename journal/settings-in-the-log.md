# Settings in the log

**This is a design, and none of it is built.** Today's rules are in [What is in force](../design/settings.md). They are guards: each replica keeps a record of its own, and replicas merge their records. This page says what the guards cannot do, and how a home's log could.

## What must hold

1. Nothing is deleted or forgotten sooner, and no event goes to a further region, without an order that the home has committed.
2. No event that a home commits after a narrowing reaches a region that the narrowing bars.
3. All processes agree on a home's lanes. One that cannot tell says `not_ready`.
4. A process with the right file starts, and a region with a path is fed.
5. `lantern config apply` exits with 0 only when no restart or restore of a minority can undo the order.

The guards cannot give the second. An order and an event travel by different ways, so the event can arrive first. `OrderedListsTest` has a marked test of that. They give the first only in part, since any one replica can take an order, and no home commits it.

## What the guards taught

| What happened | What follows |
|---|---|
| Once orders spread, [a drill's folder gave its orders to the real cluster](bugs/stray-folder-orders-the-cluster.md) | A setting must belong to a history, and go when that history goes. The log already has that rule |
| A tester found five faults in the merging of records within half an hour | Merging is the wrong tool. Each setting needs one writer |
| [A record with no list admitted a region that it had never heard of](bugs/early-region-loses-write-only.md) | `write_only` is the receiver's setting. It must not be folded into other homes' lists |
| A new home and [one that has lost every disk](bugs/rebuilt-region-applies-a-pending-list.md) look alike, but want opposite answers | The order to form must carry the settings, and print them |
| [A replica can drop idempotency keys](bugs/replaced-disk-stores-retries-twice.md) before any answer reaches it | The index must read `retention` from the entries that it applies |
| [A gateway shared its replicas' wrong count of lanes](bugs/corrected-lanes-hide-events.md), so no two peers differed | Serving needs proof of the count. The lack of a dispute is not enough |
| Two of those five faults came from mixing two releases' rules | Nothing should be merged across releases. Hand over once, at a feature level |
| [A stale copy's voters refused the file that would mend it](bugs/shrink-strands-a-cut-off-region.md) | Addresses must stay in the file, and no copy of a log may veto them |

## Format

A lane's configuration entry gains a last part, `HomeSettings`. The seal key before it must then always be written, even if it is empty.

| Field | Meaning |
|---|---|
| `version` | Rises with each change. The first lane chooses it |
| `lanes` | The home's count. It never changes within an epoch |
| `retention`, `max_hold` | In milliseconds |
| `list` | Absent, or the names of the other regions that may get its events |
| `write_only` | This region takes no other home |
| `regions` | The regions that it holds events for |

Every replica can already read the newest configuration back, however old, and a snapshot carries it. So no new file is needed. A gateway gets each home's settings in its replica's status. A region that does not keep a home gets them with that home's mandate, and uses them only to word `wrong_region` and `/v1/homes`.

## Rules

**Who writes.** The first lane's leader decides. Each other lane's leader copies a higher version from its own committed copy of the first lane, before its next batch.

| Change | What it needs |
|---|---|
| The first settings | The order to form, which carries them |
| A longer time, or a region to hold events for | Any voter's file. The voter proposes it to the leader |
| A shorter time, any change of a list or of `write_only`, a removed region | An order, which names the version that it replaces. An order that names an older version is refused |

**Expiry and keys** go by the lane's own newest configuration. A new leader has it before it can write.

**Sending.** A replica sends a lane to another region only if the newest configuration in its own copy allows that. A copy that holds an event from after a narrowing also holds the narrowing, which gives the second invariant with no timing. Three ways need care:

- A puller passes pieces on before their entry is whole. It must pass on none beyond a configuration that it has not read. So each piece needs the position of its lane's newest change of list. That is the only cost on the path of every event, and it must be measured.
- A snapshot's kept values may be ahead of its log, so the sender checks again before each part.
- A publish in transit is in no log yet. The home refuses it by its log, as now, but its text may have crossed a barred region that has not heard.

**A barred region** is never sent the narrowing as an entry. A sender's refusal carries the epoch and the settings instead. The region deletes its copy if that epoch is its copy's and the version is higher.

**Lanes.** A process serves a home only once it has read that home's count from an entry, and the count is its own. With no entry stored, it may change its count freely. That needs `Topology` to let a home's lanes change, which it does not today.

**The command** gives the order to each home that it changes. It exits with 0 once every lane of those homes has committed it. It then names the regions that have yet to delete a copy. A home with no majority takes no order.

**Removing a region** is committed by each remaining home. A replica deletes its copy of that region when its own home has.

## Upgrade

This takes feature level 3, because an older leader would write the next configuration without the settings.

1. Until the level is in force, the guards rule, and the upgrade can be taken back.
2. Each first lane's leader then writes version 1 from its voters' records, never from a file. It waits until all their records are known and equal. So a pending change stays pending. If they differ, `lantern status` asks for `lantern config apply`.
3. A process obeys a home's log once it has seen version 1 of it, and its record until then.

A folder from before the level still opens, and learns the settings as it catches up.

## What it deletes

At level 3 nothing uses `PeerRecords`, `ListLesson`, `OrderStamps`, `ConfigPoll`, `LaneDisputes`, `InForceQuestions`, `FormerConfig`, `FolderTraces`, `RegionPolicy`, or the digest in greetings. But a cluster in mid-upgrade does. So the code can go only when upgrades from before level 3 are no longer supported, or if orders are refused until an upgrade has finished. The second choice would delete the stamps and the merging at once, and keep only the record and the question at a start.

## Open questions

- If a majority is restored from before a narrowing, the log goes back, and the list with it. A lane that starts a new epoch should probably send only where both its log and its voters' files allow, until an order.
- A region of 16 or more needs a restart when its count of columns changes. An entry could now demand that at any moment.

## The test that it needs

One simulated world should change files, lists and lanes under cuts, restores and failing disks, with files that arrive late or never. It is not built. `ConfigFiles` can already lose records, lose or delay questions, and give an order to only some replicas. `ResidencyJudge` still judges a frame by the lists at its two ends. It must instead judge each event by the home's log at that event's position.
