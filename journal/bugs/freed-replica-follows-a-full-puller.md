# Room on one replica did not feed the region

**Found by** a model attacking [the fix for nearly full replicas](nearly-full-replica-keeps-viewers.md).

**How it showed.** All three disks of a region were nearly full, and room was made on one that had stopped early. Three of eight lanes stayed unfed. If it had been restarted meanwhile, it never became ready, and the other two gave up their readiness to it.

**Cause.** With nobody fit, a lane's duty fell to a full replica. The freed one copied only from that puller, never from the third, which had more. So it never became level, and could not take the duty.

**Fix.** A puller that is behind, and has nothing more, is passed over for a neighbour that has.

**Cost.** While the freed replica catches up after a restart, the region can still have no ready replica.

**Test.** `CrowdedDiskTest#roomOnOneReplicaFeedsTheRegionThoughAnotherStoppedLater`.
