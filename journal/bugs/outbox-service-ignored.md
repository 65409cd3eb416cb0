# The relay ignored a libpq service, and logged in with no TLS

**Found by** a model that read the code against the documents of what it depends on. With `PGSERVICE` naming a service that has `sslmode=verify-full`, `psql` refused a server with no TLS and the relay logged in.

**Cause.** The driver has a property named `service`, so it passed the test for settings that can be honoured. But the driver reads it only from its URL, and the relay passes settings apart from that.

**Fix.** `service` is refused, as `sslcrl` is. Passing it in the URL would have skipped the rule that a root certificate makes `require` verify.

**Test.** `DatabaseUrlTest.aServiceIsRefusedSinceItsSafeguardsWouldBeIgnored`.

**Cost.** A relay that has `PGSERVICE` in its environment no longer starts. Its settings were never used.
