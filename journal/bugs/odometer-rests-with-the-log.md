# The odometer's last reading could stay off the disk

**Found by** a model reading [the odometer](odometer-misses.md). It has not been shown on real processes.

**Cause.** Its thread woke only for a new reading. A working lane gives one every 100 ms, but a replica that has lost its majority gives none. Then a write that had failed was not tried again until the process stopped, though the log said that it would be. And readings from after the last sync were left to the kernel, even on stopping. So a crash or a power cut, well after the system disk had recovered or over 10 s after a snapshot, could hide the data volume's return to that snapshot. A short write also counted as a whole one.

**Fix.** The thread also wakes about once a second, and writes or syncs whatever is due. It syncs as it stops, and finishes a short write.

**What is left.** While the system disk fails, the readings lag. Acknowledgements do not wait for it.

**Test.** `OdometerFileTest`. The short write has none.

**Cost.** One more fsync on stopping, for which it waits at most 2 s.
