# A refused change of state left a large room catching up

**Found by** a model that tested the fix for [a revoked token's leave](revoked-token-unlists-a-tab.md). Members opened second tabs with older tokens while the replica stalled. Their first tabs' joins got `not_ready`, and stayed `catching_up`.

**Cause.** Every join was held against revocations, even a member's change of state. A user's tokens share their lookups, so another token's lookup made a judged one unknown for a moment. The client dropped its roster, and a room of over 50 sends none until its count changes.

**Fix.** A join with the id that the connection already has in that room skips the test. A revocation or a doubt ends that membership by itself.

**Test.** `TokenInForceTest.aMemberChangesItsStateWhileItsTokenIsLookedUpAgainButTakesNoOtherId`.

**Cost.** None known.

**Not covered.** From reading: in that same moment, a leave for a tab that joined only on an earlier connection loses its id. That tab is then unlisted as a lost one.
