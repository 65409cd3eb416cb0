# A gateway writes level 4 into a home at level 3

**Found by** a model following the guides. A cluster was restored from before its upgrade while its gateway kept running. The gateway turned a feed on, and 0.7.0 could then not open the folders, though `lantern status` offered the way back.

**Cause.** Only the port checked the level, and what a running process knows of it never falls.

**Fix.** The lane's leader refuses a switch until it knows level 4 to be in force itself.

**Test.** `RebuiltLevelTest.norASwitchOfAFeedWhichTheLastLevelCouldNotRead`.

**Cost.** A leader that has yet to learn the level answers 424 with `not_ready`, which the caller repeats.
