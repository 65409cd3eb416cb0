# Compressed requests ran a process out of heap

**Found by** a model that tested the guards of both ports. 1,500 sockets of a user with no rights each sent 2 KB and read nothing. That ended a replica of 128 MiB.

**Cause.** What a connection holds is measured when a read completes. `Valve.resume` decoded what had waited, and completed no read, so what it inflated was never counted. A name that an answer repeats also counted at half its size, if it had one character outside Latin-1.

**Fix.** `Valve.resume` completes its read, on WebSockets and HTTP alike. A waiting name counts twice.

**Test.** `RandomClientsTest`, which a mutant shows to fail without it.

**Wrong guesses.** Measuring after every message would count the whole read buffer against each pipelined publish. Counting all waiting text twice would add a third to each returning viewer, whose token is not kept.

**Cost.** None that was measured.
