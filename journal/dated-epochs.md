# Dated epochs

Epochs were random numbers. Three bugs needed more from them: two an order, and one a way to tell new epochs from those whose cursors are already out.

A new epoch is now a set top bit, the wall clock's second, and 30 random bits. No earlier release drew a negative one. It is still eight bytes, so no file or message changes, and an older process carries it like any other.

| Also considered | Why not |
|---|---|
| Send the term in which the epoch began | It is the same wall clock, and adds six bytes to every bulletin and position. Older relays would drop it |
| Count epochs | A home that is rebuilt on empty disks has nothing to count from |
| Remember in the home which regions have seen its epoch | It does not help when the region was away from before the epoch until after the snapshot, and needs a log entry for each region |

A clock may be wrong, so a date never decides which entries are kept. It only spares a reset, or chooses between two epochs when nothing else can. An undated epoch has no order, since an older release may have drawn it at any time.
