# Boards that the relay had no room for counted as on time

**Found by** a model testing the clients and the outbox. One job edited 400,000 boards. The relay sent 100,000, and then rested for up to 20 s while its heartbeats said that nothing was late.

**Cause.** It forgot that it had dropped any, and dated the rest from when it next met them.

**Fix.** [One time as of which it has seen every row](../outbox-coverage.md). A dropped board stops that time, and asks for a full scan as soon as there is room.

**Test.** `outbox-lag.test.ts`: "boards that it had no room for count as late".

**Cost.** Every page of the home says `lagging` until a scan has dropped nothing. Scans take up to half of one connection's time meanwhile.
