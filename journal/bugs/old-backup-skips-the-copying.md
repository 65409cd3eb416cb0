# A home that was restored from before the upgrade did not wait to copy

**Found by** a model that was testing [the copying of revocations](new-home-lacks-revocations.md). Such a home was cut off, and served a revoked token with no `iat`.

**Cause.** The backup was of feature level 2, and the home took that for the cluster's level.

**Fix.** A replica whose home's epoch has changed since it started doubts its level, as an empty one does.

**Test.** `UpgradedRevocationsTest`.

**Cost.** Undated tokens wait there until every region has been heard.

**What is left.** By our reading, a replica that restarts again in the same cut believes the backup's level.
