# A restored home is refused behind a detour through 0.8.0

**Found by** a model that tested the fence on real processes. It came with the rule that another region must confirm a first life, so 0.8.0 does not have it. **It is open.**

**How it showed.** Lisbon and Virginia were upgraded, their link was cut, and Sydney, on 0.8.0, carried the detour. Lisbon restarted with its folder marked as restored. None of 20 publishes from Virginia to Lisbon was taken until the direct link healed. With Sydney upgraded, or with all on 0.8.0, all 20 were. Nothing was lost, and `lantern status` showed only the detour.

**Cause,** by reading. The mark clears the confirmation, a replica of 0.8.0 cannot confirm, and `Fence.refuses` turns away a first life that is not confirmed.

**Not tried.** There was no time for a fix, or for a marked test. The rule stays, since the bug that it ended lost acknowledged events.
