# Two kinds of damage at once

## The problem

One audit in several left a replica with truncated files unready for good. Each kind of damage had a
unit test, and the audit damaged only a handful of disks a run. The simulator loses whole disks, and
has a model in place of the index. So nothing tried the seams between log, index and repair.

A script then did only that: three replicas and a second region under load, with 10 or 30 s of
retention. It killed one replica again and again, harmed a share of its files, started it, and
compared its history with a neighbour's. The fault that had shown once took one truncation in six.

## What it and a reading of the code found

| Fault | Needs | Rounds that failed, before | After |
|---|---|---|---|
| Never ready. Repair began at expired damage that nobody had, and that hid the rest | A trimmed log, truncated | 21 of 126 | 0 of 186 |
| A 410 for an unexpired cursor. The lost start was checked only if the index reached the log's end | The oldest file gone, and later damage | 1 of 230 | 0 of 232 |
| Unexpired events unreadable. Their dictionary lay among lost, expired entries | The oldest file gone | 17 times in 29 | 0 in 34 |
| A crash at every start, for lack of a roster | A header, its map and the journal | Once | Not again |
| A read unserved for over 10 s. Repairs went to a deleted file | A segment deleted while open | 16 of 165 | 1 of 193 |
| That one. Expired damage was trimmed one entry at a time | A damaged run over it | 1 of 193 | 0 of 298 |

The audit's `repair` part now does the same. It breaks on the server of 83c66e8 within two rounds. Four
earlier drafts caught the first fault too seldom: a lane that has just been fetched whole has no old
segment to damage, so the victim goes back to one copy in each round.

## Choices

**Trim expired damage, rather than skip it.** A truncated file is mended from where it ends, so
skipping ahead would have left no place to write. Only what the lane itself says has expired is
trimmed: a neighbour's word alone is not enough.

**Check the start in the index, not in `Lane`.** A check on every turn looked simpler, and the simulator
broke at once. A copy that is under way also lacks unexpired entries, as far as its own last entry
knows, and only the real index remembers across a restart that it is such a copy.

**An I/O error in the journal still refuses the folder.** Taking it for damage was built
(86683be) and not kept. The error may pass, and a journal that is given up cannot be had back.
