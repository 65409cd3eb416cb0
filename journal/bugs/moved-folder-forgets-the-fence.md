# A folder that was moved forgot which home had been replaced

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** Sydney's only folder was copied to another disk while the new Lisbon was down. The old machines then booted, and were not fenced. They and Sydney acknowledged 20 of 20 publishes, and all were lost.

**Cause.** A copied folder emptied its list of replaced homes, since it might be a drill's. The same list [had to be doubted](one-stray-folder-fences-a-sound-home.md) for a drill and believed for a move, and the folders look alike.

**Fix.** [A stated life](../a-stated-life.md). The number is in the config file, so no folder needs to remember it. The same script now has 0 of 20 acknowledged.

**Test.** `ReplacedHomeTest#aRegionStillKnowsWhateverBefallsItsFoldersWhileTheNewHomeIsDown`, with folders that are moved, restored, emptied or left with no logs. Random worlds now move a region's folders.
