# A project's usage counted `no_value` as a delivery

**Found by** a model that was following the manual on real processes.

**How it showed.** `delivered` was 2 too high, with two watchers of an unused topic.

**Cause.** A watch sent `no_value` by the same call as a value, and that call counted every frame.

**Fix.** That frame is not counted.

**Test.** `WatchUsageTest`.

**Cost.** One check of a type for each delivery.
