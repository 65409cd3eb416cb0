# A Java publisher with its own `HttpClient` keeps a dead HTTP/2 connection

**Found by** a model that was testing the clients, in 2 runs of 2.

1. Put the shipped nginx file, which offers HTTP/2, in front of a replica.
2. Give a `Publisher` that one address, and `HttpClient.newBuilder().sslContext(tls).build()`. Publish an event each second.
3. Drop all packets of its open connection, as a NAT does that has forgotten it.

In the next 150 s nothing was stored, and 140 events failed with `outcome_unknown` or `aborted`. A new connection to that address got 200.

**Cause,** by reading. The JDK's default is HTTP/2. Only the library's own client is set to HTTP/1.1, and `Sender.postOf` names no version. Cancelling a request ends only its stream, so each retry takes the same connection. `revokeUser` and `homes` should do the same.

**Control.** With `.version(HTTP_1_1)` on that client, all 150 events were stored.

**Fix.** Every request names HTTP/1.1, whatever its client prefers.

**Cost.** Such a publisher opens up to four connections for each home, in place of one.

**Test.** In `clients/conformance/particular.test.ts`, "a publisher with its own HttpClient leaves a silent connection".
