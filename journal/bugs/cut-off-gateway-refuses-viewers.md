# After any revocation, a cut-off gateway refused good viewers

**Found by** a model that was testing tokens. Of 14,000 viewers on a cut-off gateway, over 3,000 got `not_ready` for as long as the cut lasted.

**Cause.** A lookup held a topic until the home's copy had passed it. In a cut that never happens, so lookups filled the gateway's room.

**Fix.** In a cut a lookup closes after 1 s. It was kept open in case its head came later than a notice that was missed. If that can be so, the keys in use are looked up again once the copy moves.

**Test.** `NewerHomesTest.aCutOffGatewayServesMoreViewersThanItHasRoomForLookups`.

**Cost.** A process that started in the cut, or whose table has overflowed, makes those lookups all at once on healing.
