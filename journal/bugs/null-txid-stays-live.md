# A row with no `txid` waited unseen

**Found by** a model testing pages and the outbox. Under a long snapshot, full scans were rare or failed. A row whose `txid` an ORM had set to null waited for one, while its page said `live`.

**Cause.** The poll finds rows by `txid`.

**Fix.** It also reads rows whose `txid` is null or 0, up to 4,000. A poll that meets that limit does not count as [having seen every row](../outbox-coverage.md).

**Test.** `outbox-lag.test.ts`, its first case.

**Wrong guesses.** With no limit, a large backlog of such rows would make every poll too slow for a heartbeat, and so never drain. A trigger that sets the column would cost every edit a call, and PostgreSQL 12 has none before inserts on partitioned tables. Calling pages late whenever the last full scan is old would let every `pg_dump` make them lag.

**Cost.** If the application always writes null, polls slow down under a long snapshot, and pages may say `lagging`.

**An old `txid`.** No poll can find a row that was given an earlier transaction's. So the trigger on `boards` does not count it as the edit's event, and leaves a row of its own, which resets the board. Each such edit costs a reload. The same test covers it.
