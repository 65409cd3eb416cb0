# One home's events turned up in another home's log file

**Found by** the simulator, in a `residency` run: Mumbai's disk held an event of Lisbon, which barred Mumbai.

**A wrong guess.** It was first listed as a copy that had not been deleted. But the bytes lay in the header of one of Oregon's segments.

**Cause.** That header had been damaged, so its configuration was lost. The repair of the first entry writes the header too, from a buffer that each thread reuses, and left the configuration's place as it found it. On a real replica that place then holds events of whichever lane the thread wrote last. They would outlast their expiry, or a narrowing, for as long as that segment did. No client could read them. The simulator plays all machines on one thread, which is how they crossed regions there.

**Fix.** The rest of the header is written as zeros.

**Test.** `SegmentTest`, which takes the place of the seed.

**Cost.** None.
