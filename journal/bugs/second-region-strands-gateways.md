# Adding a second region cut off a large region's gateways

**Found by** a model testing the replicated core.

**How it showed.** Once all 16 replicas had the new config file, a gateway with the old one would use none of them.

**Cause.** By its file the region had one column, so it was treated as a gateway of a release without columns: only replicas with every lane of *their* file counted as ready. It needed only its own home's lanes.

**Fix.** That treatment is kept for gateways that say nothing of columns. Any other reads which lanes a replica serves, and judges by its own file.

**Test.** `GatewaySourcesTest#oneWhoseFileListsNoOtherRegionUsesReplicasThatAreInColumns`.

**Cost.** None.
