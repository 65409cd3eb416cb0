# A full region ignores what expires in its home's next epoch

This bug is open.

**Found by** a model reading the code, and then shown in the simulator.

**How it shows.** Another home fills a region's disk, and then changes its epoch while it keeps its events. The region keeps them after they expire, and refuses its own home's publishes. By the code, that ends with its hold, when it takes a snapshot.

**Cause.** A lane with no room takes word of expiry only for the epoch of its own last entry, and has no room for the entry that begins the next.

**Not built.** Positions of another epoch may name other entries, so taking the word as it is could expire events early. A parent that accepts a subscription has shown that it holds the lane's last entry, and its word could be taken. A lane with no room would have to subscribe for that.

**Test.** `SmallDiskTest#aFullRegionErasesWhatExpiresAfterItsHomeHasChangedItsEpoch`, marked as a known bug.
