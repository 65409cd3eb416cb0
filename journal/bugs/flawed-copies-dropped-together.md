# Every voter dropped a lane, each counting on the others

**Found by** a model testing the operator's tools, in three ways, with a lead to a fourth.

**How it showed.**

- `grown-home-drops-a-mended-lane`: a home of one lost its oldest segments, went on, and grew to three. After `kill -9` and a start, 7 of 16 topics were at head 0, and events that three sound disks had acknowledged were gone.
- `slow-backup-loses-whole-lanes`: `tar` took 3 minutes over each running replica, and the oldest segments expired before it read them. After the restore most lanes were empty, in every region, and `lantern status` said "No problems".
- `restore-of-a-live-backup-erases-the-home`: `tar` read `index/` 130 s after `lanes/`. After the restore every replica erased its lanes, though another region had the missing entries.
- The lead: full disks had trimmed on a word of expiry that holds for one epoch. After their folders were copied, which starts another, a restart took the log's start for lost.

**Cause.** A voter dropped a lane that had lost its start, had lost its heads, or ended before its heads. It assumed that another voter had a sound copy, and asked none. That holds for one damaged disk. It does not for backups that were made alike, or for replicas that copied one short log.

**Fix.** The lane is [kept until a neighbour shows a better copy](../../design/storage.md#flawed-copies). With none, a lost start counts as expired, a missing end is fetched from another region, and a lane that still cannot be used is kept and refused, with a way out in `lantern status`. The questions use messages that 0.6.0 answers. The restore guide now says how to take a backup.

**Tried on paper, and left.**

- Filling the start in place, as an only voter does. That needs the write-ahead log to say where the log began, and a slow backup's is of no use.
- Treating the lane as stuck. Two stuck voters of three both count as full, so neither would ever be refilled.
- Going on from a checkpoint that does not meet the log (`torn-backup-is-refused`, still open). Its numbers differ from those that the log gives. A replica or region that holds a whole copy would follow the log into the new epoch with its own numbers, and nothing in today's formats makes it take a snapshot instead.

**Cost.** A replica that has lost its start is refilled up to 1.4 s for each voter later. While a lost start is unexpired and a neighbour is down, a restart waits 5 s. A home with no usable copy of a lane stays unready until an operator acts, where it used to go on with that lane empty.

**Test.** `SharedFlawTest`.

**A crash that this fix caused.** An answer about another home's lane was looked up among this home's rivals, which threw. Seeds 1396, 1732 and 1872 of `faults` showed it. Such answers are now ignored. No scenario of its own shows it yet.

**A lead that was no bug.** With one unusable lane in a restore, the others recover at once, and other regions drop their newer copies of them. Every restore gives up what came after its backup, so those lanes lose no more than they would beside a whole one.
