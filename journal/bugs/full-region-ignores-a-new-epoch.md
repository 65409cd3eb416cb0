# A full region ignored what expired in its home's next epoch

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** Another home fills a region's disk, and then changes its epoch while it keeps its events. The region keeps them after they expire, and refuses its own home's publishes. By the code, that ends with its hold, when it takes a snapshot.

**Cause.** There were two. A lane with no room took word of expiry only for the epoch of its own last entry, and had no room for the entry that begins the next. And the home counted a region that reported an earlier epoch as having nothing, so what it had taken since the change never expired.

**Fix.** Positions of another epoch may name other entries, so each side needs proof.

- The region takes the word of a parent that accepted its subscription in the epoch that the lane now ends in. That parent's log passes through the epoch, so its own is the later. If the subscription is older than that, the lane asks again.
- The home counts a position of an earlier epoch if its own log has that entry, by its chain hash.

If the home has lost what filled the region, a snapshot already freed it. On real processes, with 40 s of retention, the region was well after 37 s. Before, it was still full after 200 s.

**Wrong guess.** That any accepted subscription would do. One that began with an empty lane shows nothing about epochs.

**Cost.** One more subscription, and a read of the home's log for each report from a region in an earlier epoch. No format changes.

**Test.** `SmallDiskTest#aFullRegionErasesWhatExpiresAfterItsHomeHasChangedItsEpoch` and the two after it.
