# A cut of the way round, just after the direct link has healed, makes feeds late (open)

**Found by** a model that was checking a record of clients' requests on 21a2cff3. It did not try 0.6.0.

**How it showed.** The way round was cut 7 s after the healing. Feeds were 2.1 to 2.4 s late in 3 of 3 runs, and 0.6 s in the control.

**Cause.** Not confirmed. The healed link is probably still avoided.

**Why it is open.** It was found after the code had been frozen, so no fix was tried and it has no test.
