# The planner overstates a full egress's capacity

**Open.**

**Found by** a simulated scenario, after a change of timing elsewhere.

**How it showed.** Under a cap of 1,200 kB/s, the finding rose to 1,294, and stayed above the cap for 13 s. With three other seeds it settled at 1,000 to 1,045.

**Likely cause.** What an egress delivers is the sum of four regions' latest reports, which are of different moments. While bandwidth moves from one link to another, that sum counts some twice. `Capacity` takes any rise as proof, and only a standing queue lowers the finding again. Here the lanes left just after the highest sum. The single reports were not traced.

**Not tried.** Believing a rise of an egress only once several reports agree.

**Test.** `PlanningTest.andNoneOverstatesItsCapacity`, which is marked.
