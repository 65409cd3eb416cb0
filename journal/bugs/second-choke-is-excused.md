# A second choked replica keeps its lanes

**Found by** a model attacking [the fix for a choked leader](choked-leader-keeps-its-lanes.md). **It is open,** and 0.4.0 does not have it.

**How it showed.** In a home of three, one replica's network was capped and mended, and then another's was capped. It kept its lanes, and 87 to 270 of 640 publishes failed.

**Cause.** `Chokes` remembers a replica for ten minutes, so two of three count as choked, and the network is blamed.

**Tried.** Counting only those that were behind within 20 s of each other passed this test, but brought elections back where every network is thin, so it was undone. Forgetting a replica that has since led under load was not tried.

**Test.** `ModestHomeTest#alsoIfAnotherWasChokedBeforeIt`, marked as expected to fail.
