# Events over a token's `bytes_per_s` make other topics' events fail

**Found by** a model that was testing the clients, in 2 runs of 2.

1. Give the TypeScript publisher a token with `bytes_per_s: 10000`, on a healthy cluster.
2. Publish five tiny events a second, and one of 20 kB every 2 s, each on a topic of its own.

Of 300 tiny events, 120 failed with `overloaded` in one run, and 32 in the other. Others took up to 59 s.

**Cause,** by reading. `TokenRates` gives a request that can never fit the same 429 and `Retry-After` as one that came too soon. So the publisher retries it for 60 s. Each try pauses the whole home, and each wait keeps one of the home's four slots.

**Control.** With no large event, none failed, and the slowest took 87 ms.

**Fix.** If an event alone is over the limit, its refusal counts against its own topic only. It costs nothing.

**Test.** In `clients/conformance/particular.test.ts`, "events that never fit the token's limit hold up no other topic".

**A wrong guess** was that Python, Java and Go were spared, since each passed that test in its one run. Another model then had 17 to 146 of 300 tiny events fail in each of them, on a real replica. They now have the same fix. All four play "an event that never fits its token's limit holds up no other topic" in `publishing.ts`, which failed in those three before.
