# Gateways would not use keepers that had returned

**Found by** a model testing cursors and retention.

**How it showed.** A lost column was replaced machine by machine. A gateway's viewer, connected throughout, was reset on 22 of 48 boards, well within `max_hold`.

**Cause.** Replicas on empty folders could not join their own home until all were back, so they were unready. They fetched the other homes' lanes and reported them as received. A gateway used only ready replicas.

**Fix.** A share that holds only other homes' lanes needs no readiness, on a gateway as on a replica. A ready keeper is still preferred, and publishes go through a ready one. In a region of one column a gateway does need readiness, so [nothing counts as received](refilled-column-resets-live-viewers.md) there until some replica has it.

**Test.** `GatewaySourcesTest#keepersThatCannotJoinTheirOwnHomeYetAreUsed`.

**Cost.** None.
