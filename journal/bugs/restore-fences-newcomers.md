# After a restore, empty replicas were fenced

**Found by** two testers, which are models, on real processes.

**How it showed.** A home was replaced, and a backup from before the order was then restored in its place. An empty replica at a new address was fenced within a second, and an empty folder did not cure that. If two of three were such, the home stayed down. Going back to 0.7.0 and upgrading again fenced the restored replicas too.

**Cause.** The restored log started in the replaced tenure, and named its new one only at the end. A replica was judged by the part that it had copied, and the fence closed the links that would have brought the rest. A leader of 0.7.0 dropped the new tenure.

**Fix.** [A stated life](../a-stated-life.md), which also has the costs. A folder's life is its own, and an empty one takes the config file's. `lantern status` offers no way back once a life is raised.

**Test.** `RestoredLifeTest.aNewcomerJoinsTheRestoredHome`, and `UpgradeViewTest.offersNoWayBackOnceALifeIsRaised`.
