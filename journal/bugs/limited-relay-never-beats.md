# A relay whose token allows 10 events a second sends no heartbeat in a new generation

**Found by** a model that was writing a test of claims under a limit, on real processes.

**Steps.** Give a database a board before its first relay, so that the relay must start a generation. Start the relay with a token that has `limits: {events_per_s: 10}`.

**How it showed.** For all of the 60 s watched, it logged "cannot send heartbeats to lisbon: overloaded" every 10 s, and claimed nothing. That was at first taken for the known fault of claims under a limit, until a control with few boards failed too.

**Cause.** By the code, `Ledger.highestAbove` asks about many topics at once before the generation's first heartbeat. Each counts against the limit. The publisher gives the last ones up after 10 s, and the next try starts over.

**Control.** With a limit of 50, a relay starts its generation and claims 300 boards.

**The same in claims.** They offer 1,000 topics at once, so under about 90 events a second they never got past the first 1,000 boards (`limited-relay-never-claims`).

**Fix.** Both ask through `Heads`, which now keeps the answers that it has, and offers only the rest again. It gives up when a whole round settles none.

That alone took over 30 s for 900 boards at 50 a second, since each refusal costs a wait of seconds. So `TokenPace` also keeps these questions at 95% of the limit that it reads in the token.

**Tests.** Two in `outbox-claims.test.ts`.

**Cost.** If one lane is down, a step takes 10 s longer to report that.
