# A nearly full disk used up its region's hold, though the region lacked nothing

**Found by** a model that was checking a record of clients' requests on real processes.

**How it showed.** Two regions of one had a `retention` of 5 s and a `max_hold` of 70 s. Sydney's disk had about 58 MiB free for 75 s, and delivered all of Lisbon's events. Its link was then cut for 50 s. Its viewer got a reset in place of all 32 events from that time, in 3 runs of 3. With a roomy disk it lost none.

**Cause.** A disk counts as full well before it stops taking other homes' entries. Its region was absent from that moment, whatever it then received, and so had no hold left when the cut came.

**Fix.** A region whose reports advance is present, even if they say that its disk is full. One that advances too slowly still loses its hold once it has lacked an event for `max_hold`.

**Test.** `WholeHoldTest.thoughItsDiskHasLongBeenNearlyFull`.

**Cost.** None.

**A mutant that changed.** "An absence names only what the region had when it began" put the confirmed position in the absence, and was caught by a full region that went on storing. Such a region is now present, so that scenario no longer catches it. The mutant was first dropped, which a second reader noticed. It now puts the home's own position there, which is a coarser fault.
