# `prepare` kept the last release's cache

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade in the same folder, `lantern prepare` did nothing, and every start rejected the cache.

**Cause.** The cache was named after the JDK alone.

**Fix.** Its name also covers the jar's contents and time, which is what the JVM goes by. `prepare` deletes caches of other names.

**Cost.** Each start sums the jar. Two JDKs cannot keep a cache each in one folder.

**Test.** `operator-tools.test.ts`, "prepare trains again after an upgrade in the same folder".
