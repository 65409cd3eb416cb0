# A relay whose token allows 10 events a second sends no heartbeat in a new generation (open)

**Found by** a model that was writing a test of claims under a limit, on real processes.

**Steps.** Give a database a board before its first relay, so that the relay must start a generation. Start the relay with a token that has `limits: {events_per_s: 10}`.

**How it showed.** For all of the 60 s watched, it logged "cannot send heartbeats to lisbon: overloaded" every 10 s, and claimed nothing. That was at first taken for the known fault of claims under a limit, until a control with few boards failed too.

**Cause.** By the code, `Ledger.highestAbove` asks about many topics at once before the generation's first heartbeat. Each counts against the limit. The publisher gives the last ones up after 10 s, and the next try starts over.

**Control.** With a limit of 50, a relay starts its generation and claims 300 boards.

**Fix.** None has been tried.

**Test.** A marked one in `outbox-claims.test.ts`.
