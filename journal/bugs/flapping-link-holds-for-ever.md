# A link that flapped stopped a home's expiry for as long as it flapped

**Found by** a model that was checking a record of clients' requests on real processes.

**How it showed.** With a `retention` of 3 s and a `max_hold` of 15 s, a link was up for 1.7 s and cut for 7 s, again and again. The other region got an event at once. After 402 s the home still served it.

**Cause.** A position is confirmed by 2 s of further reports, and a silence started that over. Each spell also ended the region's absence, and it lacked nothing, so no hold ever ran out.

**Fix.** A silence only pauses the 2 s, for each position that the region still reports afterwards. Judging `max_hold` by the confirmed position was rejected, since it would take 2 s from a slow region's hold.

**Test.** `WholeHoldTest.butALinkThatFlapsHoldsNothingThatHasLongCrossedIt`.

**Cost.** None.
