# The planner overstated a full egress's capacity

**Found by** a simulated scenario, after a change of timing elsewhere. Its upper bound was then split off and marked as a known bug, which eased the test. The bound is back.

**How it showed.** Under a cap of 1,200 kB/s, the finding rose to 1,301, and stayed above the cap for 13 s.

**Cause.** While a home sheds, the planner goes by each link's worst report, and those are up to 3 s apart. In a trace, Virginia's 511 kB/s and Sydney's 378 were added to Oregon's 313 of two seconds before. The sum was 1,316, while the average of what really arrived never passed 986. `Capacity` takes any rise as proof.

**Fix.** A sum raises an egress's finding only as far as that average has lately been.

**Test.** `PlanningTest.everyReplicaCanSayWhatIsFull`.
