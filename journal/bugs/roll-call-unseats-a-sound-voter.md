# A roll call took a sound voter's join token

**Found by** a model attacking [the roll call](stray-before-it-meets-a-neighbour.md), which caused it. A voter ran for a while on its own folder, with a stale file that listed only itself. A neighbour then crashed, and the two that were left published nothing.

**Cause.** It counted as a stray and gave up its token, though it could never have committed alone.

**Fix.** A replica heeds the call only if its file lists most of the voters in its own log.

**Test.** `StrayTest#aSoundVoterThatRanWithSuchAFileStillMakesUpAMajority`.
