# A gateway dropped its evidence of a rollback

**Found by** a model that was testing an earlier fix on real processes.

**How it showed.** A gateway delivered an event and was cut off. The home went back to unmarked snapshots, and gave that number to another event. The gateway returned later than `retention`, or first reached a replica that was split off and then restarted. The epoch stayed, and its viewer skipped an event on 24 of 24 topics.

**Cause.** The replica moved the gateway to the end of the lane, and kept the old position only for as long as the link lasted. A position had no term, so once its entry had expired there was nothing to compare it with.

**Fix.** Positions now come with their term. The gateway itself keeps each one that it is moved from, and repeats it to the home through whichever replica it uses, in any region. [One judge](../one-judge-of-witnesses.md) holds it against the lineage, as it does a seal's entry.

**Test.** `FaintEvidenceTest`, from `soDoesOneThatFirstReturnsToAReplicaWhichIsSplitOff` to `aGatewayOfAnotherRegionIsAWitnessToo`. Each `rollbacks` seed now plays a second world, and in a quarter of those a gateway is the only witness.

**Cost.** About 6 bytes in each position that a replica sends. A kept position is told about ten times in its first two minutes, and then once a minute. Processes of 0.6.0 skip both.
