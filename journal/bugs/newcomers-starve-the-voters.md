# Newcomers took a growing region's feed from its voters

**Found by** a model testing the operator's steps. A region grew from three replicas to seven while a firewall still stood between the old machines and the new. The voters were cut off from other homes, and a live viewer missed 2,817 of 3,648 events.

**Cause.** The side of a split that is fed was the one with most of the config file's replicas. Four newcomers that could never become ready outnumbered the three voters, and their receipts ended the hold.

**Fix.** A side is the majority if it has most of the region's voters. An empty log does not know them, and claims a majority only while it hears every replica.

**Test.** `OtherHistoryTest.newcomersThatCannotReachTheVotersDoNotTakeTheirFeed`.

**Cost.** None measured. If no side has most of the voters, the larger is still fed, newcomers or not.
