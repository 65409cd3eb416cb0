# Slow readers over TLS got events with part of the data repeated

**Found by** a model testing how viewers are served, with no fault. With 500 slow readers of events of over 20 KiB, about 12 KB in the middle of an event came twice. An event stream over HTTP/1.0 got valid JSON with the wrong data. The replica logged nothing. It came in 0.6.0.

**Cause.** A wire has one flag for "I am waiting", which is right only if it waits for one thing at a time. [An optimisation](../finishing-a-viewer-first.md#cheaper-deliveries) sealed up to 16 small TLS writes before sending any, and told each wire that its write had gone. The wire could then start its next frame, and both writes could meet a full socket. Each cleared the flag as it ended, so the wire asked the spill file for the same stretch twice, and sent both answers.

**Fix.** The optimisation is taken back. A wire now learns what became of each write before it starts another. `Overflow` also checks that each stretch is taken once.

Counting the waits would have mended this case and kept the gain. But `flush` would still have said "sent" of bytes that were not, and sessions, the pacing of large events and closing all rely on that answer.

**Tests.** `RandomWiresTest` plays wires with and without TLS, on sockets that take any number of bytes, with small budgets and a disk that the seed steps. With the bursts in place, its fourth seed failed. `StalledReadersTest.slowReadersGetEachByteOnce` shows it on real sockets. Its first form, with one reader whose every event went to disk, passed on the faulty code: the first event must end from memory, and another reader must then push the second to the disk.

**Cost.** The 2 to 4% of the port's time, under a steady TLS load, that the bursts had been measured to save. `bench/viewers/steady` ran three times each, in turns, on an otherwise idle machine of 32 cores. A replica took 1.117 cores at 248eaef7 (1.088 to 1.139), and 1.158 at 944f715b (1.145 to 1.182). That 3.7% is the cost of all the fixes between those commits together. The generator spoiled the run that gave 1.088.
