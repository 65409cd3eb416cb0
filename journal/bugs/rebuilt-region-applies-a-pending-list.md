# A rebuilt region kept a list that nobody had ordered

**Found by** a model that was testing [the stamped orders](tied-counts-hide-an-order.md) just after they were built, on real processes.

**How it showed.** A region lost its disks while a mistaken list was pending, and started with that list. It went on refusing the home after every file had dropped the list.

**Cause.** An empty region takes its file's lists. Since widening now needs an order, the mended file no longer undid that.

**Fix.** A replica admits a region if its own file does, and the home has that in force with the same stamp. [What is in force](../../design/settings.md) has the rules.

**What remains.** A home that loses all its own disks forms again with its file's list. Lifting that list needs `lantern config apply`, and `lantern status` says so. Such a home cannot be told from a new one, whose list must hold whatever other regions think.

**Test.** `OrderedListsTest.aRebuiltRegionKeepsNoListThatWasOnlyPending`.

**Cost.** None.
