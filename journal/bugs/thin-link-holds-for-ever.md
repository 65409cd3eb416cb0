# A thin link held the home's log for ever

**Found by** a model testing cursors and expiry.

**How it showed.** With a link capped under the feed's rate, or cut one way, the home's folder passed its documented size after twenty times `max_hold`, and publishes in the home got 429.

**Cause, fix and cost** are those of [thin-link-fills-home](thin-link-fills-home.md).

**Test.** `LateExpiryTest#aRegionThatFallsEverFurtherBehindHoldsEventsOnlyForMaxHold`, and `SlowRegionTest`.
