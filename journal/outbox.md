# An outbox that survives restores

**Problem.** The first relay took a used number for a sent row. After PostgreSQL was restored, it deleted new rows as sent, and pages showed the wrong board as `live`.

**One cure.** Whatever the disagreement, a transaction moves `boards.seq` past Lantern's head and leaves a reset as the board's only row. The reset then travels like any row, so it needs no retry logic of its own and no lock is held across a publish. Filling a gap with `null` events was the old advice; it costs an event for each missing number.

**No leader.** A lock would have to be taken from a frozen relay by a timeout. Two relays that both publish cost twice the requests and need no failover. A row's key is a hash of its data, its number, its `xmin` and the database's incarnation, so `duplicate` proves that this very row was stored.

**Noticing a restore**

| Evidence | Verdict |
|---|---|
| A row refused with `wrong_seq` | Used. It needs a new row, so it misses quiet boards. |
| Comparing each board's number with its head | Used, as a slow scrub. It misses a page whose snapshot held edits that were never published: there all numbers agree. |
| The timeline or system identifier | Rejected. PostgreSQL's manual gives a new timeline only to archive recovery; a copy of the files starts as after a crash. |
| A counter kept in both places | Rejected, not built. It moves only while a relay runs, and needs a topic of its own. |
| **The server's start time, and the table's identity and file** | Chosen. It cannot tell a restart from a restore, so a restart costs one reset for each board. |

A restored database does not know the boards made after its backup, and Lantern lists no topics. That is why the relay keeps their names in a file.

**What went wrong on the way**

- Probes shared a publisher with rows. A probe is meant to be refused, and it aborted the rows behind it.
- Deleting a round's rows by a join took over 30 s for 4,000 rows of a 200,000-row backlog. The likely cause is a plan made while the table was empty. A batch of deletes by primary key, with sequential scans off, drains that backlog in 13 s.
- A relay that ran during `pg_restore` could have reset boards before their rows were in. It now waits for both primary keys, which a dump restores last.
