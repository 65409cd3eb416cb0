# A replica with no keys yet failed valid publishes for good

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** A replica restarted while the key server was down. It answered valid tokens with 401, and publishers stayed on it and failed every event, beside two healthy replicas.

**Cause.** Having no keys was reported as a fault of the token, and a 401 did not move a publisher on.

**Fix.** Such a replica answers 503 `not_ready`, which publishers and proxies retry elsewhere. After any 401, a publisher also takes its later events to the next address. It costs nothing.

**Tests.** `HttpTest#aReplicaWithNoKeysIsNotReadyAndDoesNotBlameTheToken`, and "leaves a replica that refuses its token" in `publisher.test.ts`.
