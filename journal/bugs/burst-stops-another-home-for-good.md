# A burst in one region stopped another region's home for good

**Found by** a model testing consensus and storage.

**How it showed.** A region with smaller disks copied another home's burst to the last byte. The burst expired, but that region never erased it, and refused its own publishes until it was restarted.

**Cause.** That of [healed-cut-stops-both-homes](healed-cut-stops-both-homes.md). Also, the snapshot that would have dropped the old log waited for room like any entry.

**Fix.** The same, and a snapshot needs no room if the lane has grown since its last one.

**Test.** `SmallDiskTest#aRegionThatAnotherHomeFillsPublishesAgain` and `#aFullRegionThatIsWaitedForErasesWhatExpiresAndLosesNothing`.

**Cost.** The region's own home still refuses publishes until enough of the burst has expired. After such a snapshot the lane takes no new subscribers until it has been refilled.
