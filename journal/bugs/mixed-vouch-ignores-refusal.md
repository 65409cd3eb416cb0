# During an upgrade, `vouch` went ahead though a replica refused it

**Found by** a model testing the operator's tools.

**How it showed.** A stale replica of 0.4.0 and an upgraded one with an empty disk were told that the third was gone. The command succeeded with no `--accept-loss`, and the third later dropped 24 of 24 acknowledged events.

**Cause.** [The check](known-5-vouch-loses.md) is the candidate's, and 0.4.0 has none. The upgraded replica refused the order, but still voted.

**Fix.** Without `--accept-loss`, the command gives no order while a replica of 0.4.0 answers in that region.

**Wrong guesses.** Asking the upgraded replicas first is not enough: they cannot see that an older neighbour's disk is a copy.

**Cost.** The operator must first upgrade those replicas, in a region that is taking no publishes anyway, or add the flag. The command of 0.4.0 still has no check.

**Test.** `RolloutTest#aReplicaThatCannotCheckAVouchGetsOnlyOneThatAcceptsLoss`.
