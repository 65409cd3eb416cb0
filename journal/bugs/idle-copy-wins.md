# A copy of a board's row kept its pages from `live` (in part)

**Found by** a model testing the clients and the outbox.

**How it showed.** A row was inserted into a second database that had a relay, and the application stayed with the first. Its pages were never `live` until the next edit.

**Cause.** The copy is the board's latest change, so that database [has the last word](sweeps-reset-each-other.md), and pages waited for their own to reach its number.

**Fix.** A page [proves that its snapshot is current](../snapshots-newer-than-their-topic.md).

**Test.** "a copy of a board in a second database" in `outbox-strangers.test.ts`. The wait that is left has a marked test in `outbox-known-bugs.test.ts`.

**Cost.** Until the next edit, each page that opens waits 10 to 15 s. In the script, a new page was `live` for 85% of its first minute, and loaded 7 times.

## Why the wait is left to the user

[Owners](../topic-owners.md) do not end it. To copy a row in is also how a board really moves, and the relay sees the same rows in both cases. If the copy were refused, pages of a real move would stay `live` on the old database until the next edit. If the old owner took the topic back, the two would [take turns](sweeps-reset-each-other.md), and that would need the sweep. So the last database to change the board has its topic. The other's pages say `catching_up` while they prove their snapshot, and are never wrong. The manual says to keep a board in one database.
