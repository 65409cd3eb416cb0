# Pieces of a lost history take good ones with them (open)

It takes a home that has lost a majority of its disks, which the promises do not cover. No subscriber gets an event twice.

**Found by** the simulator, once [its judge](second-copy-excuses.md) was narrowed: seeds 1341, 1897, and 14 with `files`, at `a74e4636`.

**How it showed.** In each, a puller had begun to store the new epoch, and still held 2 to 7 entries of the lost one. Behind those it held an entry of the new. The first lost entry failed its check, all were dropped, and the good one crossed again.

**Cause.** A piece names its place in the lane, and not its history. So pieces of two histories cannot be told apart until an entry is whole.

**Tried, and not kept.** After a failed check, the puller kept the whole entries of its lane's epoch. The marked test had 5 second copies with that and 5 without, and why was not traced. It could in no case save parts of entries, nor a new piece whose place a lost one holds. A cure needs each piece to name its history, which changes the peer format.

**Test.** `LostHistoryPiecesTest#andFetchesNoneOfThatTwice`, marked.
