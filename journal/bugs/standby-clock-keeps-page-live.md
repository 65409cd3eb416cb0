# A standby's clock kept pages `live` with no relay

**Found by** a model testing the clients and connectors. The standby was 45 s behind, so a page that opened after the last relay had died dated its last heartbeat in the future.

**Cause.** The heartbeat's age was the difference between two machines' clocks.

**Fix.** A standby gives no age, and nor does a primary whose clock is behind the heartbeat. The page then waits for a heartbeat of its own. To judge whether heartbeats still reach it, a standby takes the later of its clock and the last commit that it replayed.

**Test.** `outbox-clocks.test.ts`, its first case.

**Wrong guesses.** Going only by the last commit needs no clock. But an idle standby of a database that the relays have left would then be vouched for without end.

**Cost.** A page that loads from a standby says `lagging` for up to 5 s.

## A standby whose clock is ahead

Over 12 s ahead, it took every heartbeat for old, and its pages were never `live`. It now also gives its run as `runIfRecent`. The page believes that if the first heartbeat that it hears is one of the two after the snapshot's, which needs no clock.

**Tests.** "a page goes live from a standby whose clock is ahead" in `outbox-clocks.test.ts`, and "from a standby with a wrong clock" in `heartbeat.test.ts`.
