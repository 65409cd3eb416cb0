# Freeing a full disk

## The problem

Deleting an event took three writes: an entry that announces its expiry, a checkpoint of the heads, and a record in the
write-ahead log. Replicas took entries to the last byte, so none of the three could be made. The simulator never showed
it, because its full disks got their room back from outside.

## Keeping room

Events now stop at a floor, which counts what still waits in memory: a catch-up can hold 64 MiB there.

| Option | |
|---|---|
| Refuse batches at the level "full", in `canAppend` | The first plan. A batch that is on its way when the disks fill could then never commit, nor could the no-op entries behind it. And the health watch takes `canAppend` for a hung disk |
| A second question, `hasRoom`, with a lower floor for the home, and no floor for a follower that its leader needs | Chosen. That leader has stopped writing events, so little more can come |

Random faults on small disks (`SmallDisks`) then found three ways past the floor, in 2 seeds of 20. Each left a replica
unable to vote when a recovery needed it. A home's waiting entry was counted twice, and can be on disk three times. A
follower that was needed took its whole backlog. And repairs asked for no room.

## Learning of expiry with no entries

| Option | |
|---|---|
| Wait until the others have trimmed past this copy, and take a snapshot | Kept as the last resort. Alone it is not enough: a home holds its log for a full region, so that region's own home would refuse publishes for all of `max_hold`, and its viewers would then be reset |
| Drop the lane | Drops unexpired events for space |
| Statuses and adverts say how far the lane has expired | Chosen. It costs a few bytes in each, and older releases skip them |

A restart checks the log's start against its last entry, and took a start that was trimmed on such word for lost. So
the word is stored first, in a file's name, and counts only in its own epoch.

## A folder with no byte left

The write-ahead log's older file is the only room that can always be found, so it is given up. Two things went wrong
with that.

- We first deleted the home's segments without waiting for the log to record the trim. The store's model test refused
  it: a kill in between cost the replica the proof of its disk. The record now leaves out what is trimmed, so it fits.
- Segments then took the room, and left too little for the next rotation. They now leave as much as the log holds.

That room is a few MiB. It lasts for some minutes of no-op entries, so a home with a `retention` of hours, filled to
the last byte on most of its disks, may still need space from an operator.
