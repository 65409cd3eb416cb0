# Each handover keeps a member who has gone listed longer (open)

**Found by** a model that was checking a record of clients' requests on 21a2cff3. It did not try 0.6.0.

**How it showed.** With changes of leader, a dead member was listed for 75 s. In the control it was 30 s.

Seed 970001 of `presence` also kept a member past 30 s on that commit, and has not been traced.

**Cause.** By its times, each new leader starts 15 s of waiting anew. The manual's allowance for an election may cover one.

**Why it is open.** It was found after the code had been frozen, so no fix was tried and it has no test.
