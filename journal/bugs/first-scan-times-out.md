# A backlog that took over 20 s to scan was never sent

**Found by** a model testing pages and the outbox.

**Cause.** Every statement had the same fixed limit, and no row is sent before one scan has ended.

**Fix.** A scan's limit is 20 s more than twice the time that the last one ran.

**Test.** `outbox-stalls.test.ts`, its third case.

**Wrong guesses.** With no limit, a connection that died silently would stop all scans. Scanning in pieces by key walks the deleted rows of a long snapshot through the index, and by `ctid` needs PostgreSQL 14.

**Cost.** The scans that were cut short are wasted: 20 s, then 60 s, and so on.
