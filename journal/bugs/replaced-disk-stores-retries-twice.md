# One replaced disk stored retries twice while a shorter retention was pending

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** `10m` was in force and `5s` was pending. An empty replica started first after an outage. In the lanes that it came to lead, a publish that was repeated with its key after 25 s was stored again.

**Cause.** That replica kept the file's `5s` for good. Expiry followed its neighbours' time, but idempotency keys followed its own.

**Fix.** It now [records its neighbours' time](newcomers-apply-a-pending-retention.md). That alone would leave a gap: the replica can be refilled, and drop older keys, before the answer comes. So until its record is known, it remembers keys for the full 5 minutes. [What is in force](../../design/settings.md) has the rules.

**Test.** `PendingRetentionTest.aReplacedDiskThatHeardNobodyAtItsStartStoresNoRetryTwice`.

**Cost.** Under a `retention` of less than 5 minutes, such a replica holds more keys until a neighbour answers.
