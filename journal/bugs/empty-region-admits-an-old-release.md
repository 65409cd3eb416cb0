# A region that has heard no other admits a replica of the last release (open)

**Found by** a model. Its test was marked in 975c048a.

**How it shows.** A region that forms before it has heard another can admit a replica of 0.7.0, though the upgrade has finished. Releases before that one are [now always refused](../oldest-level.md). That replica is refused later, but stays ready.

**Why it is open.** It is what [an earlier fix](new-region-admits-an-old-release.md) left. The order to form could carry the level, which has not been tried.

**Test.** Marked, in `FeatureLevelTest`.
