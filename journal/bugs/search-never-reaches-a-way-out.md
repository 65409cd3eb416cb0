# The search for a way out never got past six replicas

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** When the first 8 of Sydney's 12 replicas lost their uplink, half of Lisbon's topics never arrived.

**Cause.** Each standby looked for a source for 3 s and then stood aside for 10 s. The first was therefore back, and outranked the rest, before the seventh had had its turn.

**Fix.** A replica stands aside for 3 s for each keeper that it hears, and at least 10 s.

**Cost.** The search still takes 3 s for each replica with no way out. After a cut, a large region evens out its duties later: 45 s for 15 replicas, where it was 10.

**Test.** `WayOutTest#theLastFourOfTwelveFeedTheirRegion`.
