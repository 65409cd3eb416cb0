# An outbox that survives restores

**Problem.** The first relay took a used number for a sent row. After PostgreSQL was restored, it deleted new rows as sent, and pages showed the wrong board as `live`. The second (6137135) reset every board whenever the server had restarted, and kept a list of new boards on its disk for those that a backup lacked. That still left wrong boards `live`: with a dump that lacked its table, with a board made at `seq` 0, and with an empty folder. It also made every viewer reload after a plain restart, and pages could not see that it had stalled.

**One cure for a board.** Whatever the disagreement, a transaction moves `boards.seq` past Lantern's head and leaves a reset as the board's only row. The reset then travels like any row, so it needs no retry logic of its own and no lock is held across a publish.

**No leader.** A lock would have to be taken from a frozen relay by a timeout. Two relays that both publish cost twice the requests and need no failover. A row's key is a hash of its data, its number, its `xmin` and the generation, so `duplicate` proves that this very row was stored.

## Noticing a restore

Only the pages know which boards are open, so they must be the ones to notice. A snapshot carries the database's generation, and a heartbeat says what it is now.

| Evidence | Verdict |
|---|---|
| A row refused with `wrong_seq` | Resets that board. It misses quiet boards, and a page whose snapshot held edits that were never published |
| The server's start time | Used by 6137135. It cannot tell a restart from a restore |
| The timeline, or a position in the WAL | Not built. A copy of the files keeps the timeline, and by the time that a relay connects, the position at which the copy started is no longer known |
| **A counter in both places: the heartbeat's number** | Chosen. Lantern refuses the next number of a database that went back, whatever the backup held. This was once rejected because it moves only while a relay runs; see the runs, below |
| **An unlogged table, and the identity and file of `boards`** | Chosen, for a failover that loses less than one heartbeat, and a dump that leaves the relay's tables alone. Only a clean shutdown keeps an unlogged table |

**Runs.** Files are copied while the server is down, no relay runs, a page loads a new edit, and the copy is put back. Every number agrees, and PostgreSQL sees a clean restart. So a page trusts its snapshot only once a later heartbeat of the same unbroken run has come: losing the snapshot would then lose that heartbeat too. If the run breaks first, the page reloads. After a clean restart that is only the pages of the last 5 s.

**The fence.** Reloading is not enough. The restored board is at 2, Lantern still has the lost events 3 to 5, and the page would replay them, as it must for a snapshot from a standby. Lost events can also come late, over a lagging lane or from a relay that was frozen.

| To tell a lost event from a new one | Verdict |
|---|---|
| Put the generation in each event | Rejected. Data would no longer arrive as sent |
| Distrust a snapshot that is behind, and wait out the lag | Rejected. It needs a time limit that a frozen relay can outlast |
| A table of the boards that are in step | Rejected. It is a list of boards again, and a write for each |
| **The generation is a number that all its events are above** | Chosen. A board's first edit becomes a reset that jumps there, which also makes Lantern refuse a stale relay. The cost is one more reload for each board that is edited, and for each new board ever after |

The number comes from the relay's clock, since a restored database knows none of the numbers that it must exceed. A clock that is behind the previous generation's start would put the fence too low; only `wrong_seq` then remains. So a generation starts only if the database's clock agrees to a minute.

**The price.** Each connection gets one more event every 5 s for each home. They are all of one project, which is therefore the first to be refused when a replica is short; pages then say that they are not `live`. This was not measured at full scale.

## Earning `live`

**Problem.** Up to 2733247 a heartbeat meant only that a relay could write its own row. Each known way of being wrong had a detector, and each new one tried left a page `live` and wrong: row-level security, lost rights, an old primary, a truncated partition, a missing trigger. Now a heartbeat follows from three facts, each checked when it is sent.

1. **Every change leaves a row.** Triggers on `boards` write one when the application did not, and one on `outbox` notices a foreign delete. The identity of the database holds each table's and partition's file and each trigger's `xmin`, so a trigger that was off between two heartbeats still starts a generation.
2. **This relay sees every row.** It has polled in the last 2 s, and statements that change nothing prove its rights. `row_security = off` turns hidden rows into an error.
3. **The snapshot read those tables.** `lantern_generation` gives no run on another server, for another table's row type, or on a standby that heartbeats no longer reach.

| To notice a change with no event | Verdict |
|---|---|
| The scrub of 2733247: ask Lantern for the head of 1,000 boards every 5 s | Removed. It saw only numbers that went back, and needed 83 minutes for a million boards |
| Pages ask the backend for the board's number | Not built. It is the only cure for relays left on a database that the application has left, but it puts every open page on the backend for ever |
| Logical replication | Tried on PostgreSQL 15. It needs a restart and a single reader, its slots do not survive a promotion, a stalled relay can fill the disk, and truncating one partition emits nothing |
| **A deferred trigger that looks for the transaction's own row** | Chosen. It also catches an update by hand. It cannot know which columns pages show, so it assumes all |

The trigger costs an edit about 55 µs: with the docs' statement from 4 clients and no fsync, `pgbench` went from 17,200–18,700 to 14,000–14,800 a second. Under `serializable`, 2 to 5 transactions of a run failed, against 3 to 4. From commit to page, p50 went from 15–17 to 19–20 ms, and p99 from 28–31 to 35–37; beside a frozen home, p99 from 31–40 to 34–76. A backlog drains about a tenth slower: on 1, 1,000 and 20,000 boards, medians of 30,300, 19,800 and 24,300 rows/s for 33,100, 22,700 and 26,500. The likely cause of both is the work added to each round; it was not profiled. These are three alternating runs on 32 cores.

- **The relay adds missing triggers**, since an ORM's schema has none. It once did not, as it could get in before `pg_restore` and fail the restore. Its triggers have the table's oid in their names, so the two cannot clash.
- **A trigger's row is numbered below 0, by its transaction.** With one shared number, a second change could hide behind a row that was sent but not yet deleted.
- **A foreign delete from the outbox starts a generation**, and does not reset only its board. A reset is a row too, so rows with a bad topic could never be removed.
- **The first generation is still 0**, unless boards are older than the outbox. Always starting from the clock would be simpler, but would turn every new installation's first events into resets.
- **Relays of 2733247 stop by themselves** once a new one has run, on a check constraint. They compute another identity, so the two would otherwise take turns at starting generations.

Found by trying them, after the first version passed its tests:

- The triggers run as their owner. When that role lost its rights, the application's own edits failed. They now go on, and a generation follows.
- The scrub had hidden three cases: an event whose change was never made, and a topic used before the outbox, with its board there or absent. A row ahead of its board is now a reset, older boards start a generation, and a page replays nothing onto a board that does not exist.
- The benchmark drained ten times as fast as before. It makes boards together with all their events, and the trigger had replaced those with resets.

## Finding rows under a long snapshot

While `pg_dump` runs, deleted rows stay in the table and its index. Hopping from topic to topic through them took p99 from 36 ms to 2 s after 1.2 million edits. Reading the whole heap is quicker, but grows the same way. A range of `ctid` misses rows that land in old pages, and `NOTIFY` does not pass a pooler. So each row gets its transaction's id, and a poll asks the index only for the transactions that the last poll could not see. After the same 1.2 million edits p99 was 29 ms. The read of the whole heap remains, at a twentieth of the time at most, for rows that are not new.

Against 6137135, in three alternating runs of `clients/bench/outbox.ts`, p99 from commit to page went from 39 to 32 ms, and from 249 to 33 ms beside a frozen home. A backlog on one board drains at 35,000 rows/s for 31,600, but one on 20,000 boards at 26,900 for 30,800.

## What went wrong on the way

- Probes shared a publisher with rows. A probe is meant to be refused, and it aborted the rows behind it.
- Deleting a round's rows by a join took over 30 s for 4,000 rows of a 200,000-row backlog. The likely cause is a plan made while the table was empty. The delete now has only one possible plan.
- Reading from a board's last number on made the planner expect few rows, so it fetched and sorted the whole backlog for each round: 190 ms for 4,000 rows of 200,000. Bitmap scans are now off too.
- A relay that ran during `pg_restore` could have acted before the rows were in. It waits for the primary keys, which a dump restores last.
- A relay that came back to a backlog said in its first heartbeat that nothing was late, since it had only just seen the rows. Pages were `live` before their edits came. Rows of unknown age now count as late.
- Homes were to be found from the boards. A restored database may have none in some home, whose pages would then never hear of it, so the relay asks the cluster.

## The seeded test

`clients/test/random-restores.test.ts` mixes edits, restores and failing loads with failovers that leave the old primary running, and with the mistakes of `outbox-faults.ts`. It requires that no page stays `live` and wrong while a fault lasts, that every board shown as `live` existed, and that all pages end right. It passed seeds 1 to 8, of 160 steps each, and fails on seed 1 if `board_changed` does nothing. An earlier form failed on its first seed with the fence taken out of the client, and also if a load that finishes late was ignored.
