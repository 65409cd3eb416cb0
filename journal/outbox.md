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

The number comes from the relay's clock, since a restored database knows none of the numbers that it must exceed. A clock that is behind the previous generation's start would put the fence too low; `wrong_seq` and the scrub then remain.

**What stayed.** An `update` that takes one board back touches nothing else, so the slow scrub remains for it. A new generation on that evidence would reload every page whenever an application deletes a board and makes it again. A deleted board is the one thing that no scrub can list, so the schema has a trigger for it. The relay does not install that itself: it could get in before `pg_restore` does, and fail the restore.

**The price.** Each connection gets one more event every 5 s for each home. They are all of one project, which is therefore the first to be refused when a replica is short; pages then say that they are not `live`. This was not measured at full scale.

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

`clients/test/random-restores.test.ts` passed 30 seeds of 200 steps. It fails on its first seed with the fence taken out of the client, and also if a load that finishes late is ignored.
