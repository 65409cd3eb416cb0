# A bottleneck that was gone was believed for minutes

**Found by** a model that reviewed eased tests, and ran one that had been deleted.

**How it showed.** A cap was replaced by a link with 200 times the feed's rate and almost no buffer. The finding lasted 238 s, where 60 are allowed.

**Cause.** Such a link drops most of a probe, so only time could end the finding. But it also dropped part of an occasional burst of the one lane that was left, and was full for a moment each time. Each such moment started the 60 s again.

**Fix.** Only a new finding, or being full for over 0.75 s, starts them again.

**Again.** A later change to what replicas send drew another world for the test, in which the finding lasted 103 s. Eleven other seeds gave 56 s. A burst had raised the finding, and the next moment of being full then counted as a new one. Only a link that had no finding now counts so, which `CapacityTest` shows.

**Cost.** A real cap that the lanes merely brush, and that no probe confirms, is tried again after 60 s. The wait doubles each time that it is found again.

**Test.** `AwkwardLinkTest#aBottleneckThatIsGoneIsForgottenThoughNoProbeCanShowIt`.
