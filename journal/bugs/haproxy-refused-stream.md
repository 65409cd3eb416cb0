# Through our HAProxy file, a publish was stored twice, or refused and stored

**Found by** a model checking the code against the documents of what it depends on.

**How it showed.** Forty authors sent each event once, over HTTP/2, while a replica was killed. Some events were in the history twice, and some that had got 409 were there too.

**Cause.** When a server closes with no answer, HAProxy gives 502 only for a client connection's first request. For later ones it closes the connection, or sends `REFUSED_STREAM`, and clients then resend by themselves.

**Fix.** Publishes pass through a fresh HTTP/1.1 connection from HAProxy to itself, so each is a first request. That alone would cost a TLS handshake with the replica for each, so the backend now has `http-reuse always`. Offering only HTTP/1.1 would not do: curl and browsers resend there too. nginx answers 502 in both protocols, and is unchanged.

**Test.** "answers 502 when a server dies with a publish" in `proxy-faults.test.ts`, for both proxies and both protocols.

**Cost.** A local connection for each publish in flight, which [counts toward `maxconn`](haproxy-full-stops-publishes.md). Two HAProxy processes on one machine need different ports for it.
