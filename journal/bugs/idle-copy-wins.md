# A copy of a board's row kept its pages from `live` (in part)

**Found by** a model testing the clients and the outbox.

**How it showed.** A row was inserted into a second database that had a relay, and the application stayed with the first. Its pages were never `live` until the next edit.

**Cause.** The copy is the board's latest change, so that database [has the last word](sweeps-reset-each-other.md), and pages waited for their own to reach its number.

**Fix.** A page [proves that its snapshot is current](../snapshots-newer-than-their-topic.md).

**Test.** "a page is live again after its board is copied" in `outbox-strangers.test.ts`. A marked one in `outbox-known-bugs.test.ts` allows no such wait as the one below.

**Cost.** Until the next edit, each page that opens waits 10 to 15 s. In the script, a new page was `live` for 85% of its first minute, and loaded 7 times.
