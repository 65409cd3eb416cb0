# With compression, a slow Python loop held tens of megabytes

**Found by** a model testing the connectors.

**How it showed.** A loop waited 100 s while its topic got events of 250 KB that were mostly zeros. Its process grew by 36 MB, where the manual says about 1 MiB.

**Cause.** `websockets` inflates every frame of one read from the socket, before any limit on its queue can stop the reading.

**Fix.** The library brings its own extension, which leaves a message deflated. The session inflates one as it takes it, up to 1 MiB. Offering no compression would have been shorter, but would take it from every Python reader.

**Test.** `test_a_backlog_that_deflates_well_is_inflated_only_as_it_is_taken`.

**Cost.** Python's requests are no longer compressed.
