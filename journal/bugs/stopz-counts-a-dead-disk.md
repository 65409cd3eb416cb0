# `/stopz` counted a voter whose disk stored nothing

**Found by** a model testing the operator's tools.

**How it showed.** One disk of three was full or hung. `/stopz` gave 200 for a healthy replica, and restarting it stopped all publishing.

**Cause, fix and cost** are those of [dead-voter-counts-as-roomy](dead-voter-counts-as-roomy.md). A follower was "in step" for as long as its entries fitted in memory.

**Test.** `StoringTest#theOtherTwoOfThreeCannotBeSpared`.
