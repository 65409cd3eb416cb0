# A witness of a rollback gave up its proof for a neighbour's snapshot

**Found by** a model testing the core.

**How it showed.** Only one of Sydney's replicas had Lisbon's last 24 events when Lisbon went back to a block snapshot and gave their cursors out again. It returned after its neighbours had trimmed, and took their snapshot. The epoch stayed, and all 24 cursors resumed with no reset. 0.4.0 does the same.

**Cause.** [The fix for late witnesses](late-witness-ignored.md) compared histories only for a snapshot from another region. It mended the case and not the kind.

**Fix.** `Copier` makes the same comparison. The replica keeps its copy and disputes it, its puller tells the home, and it takes a snapshot once its source is in the new epoch.

**Cost.** That replica takes no clients meanwhile. While the home is out of reach it asks for a snapshot again every 10 s, in case it was the neighbour that held the lost branch.

**Test.** `OtherHistoryTest#soDoesOneReplicaThatReturnsAfterItsNeighboursHaveTrimmed`.
