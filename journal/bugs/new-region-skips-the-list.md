# A stale file that added a region sent it a restricted home's events

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** Tokyo was added to an old copy of the file, which had no list. One replica of the home took it, and fed Tokyo.

**Cause.** A config was held to have no say on a region that it did not list, so putting Tokyo on the list did not count as widening it.

**Fix.** A list bars every region that it does not name, present or future. Removing a list needs an order even if it names every present region, since the next file could add one. [What is in force](../../design/settings.md) has the rules.

**Test.** `OrderedListsTest.aStaleFileThatAddsARegionPutsItOnNoList`.

**Cost.** Widening a list, removing one, or putting a new region on one now needs `lantern config apply`.
