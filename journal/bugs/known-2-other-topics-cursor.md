# Another topic's cursor skipped events with no reset

**Found by** a model testing lost histories, from a caveat in the manual. 70 of 552 reads with another topic's cursor skipped events: every pair in one lane.

**Cause.** A cursor named its lane's epoch, and nothing of its topic.

**Fix.** The client port mixes the topic's digest into a [dated epoch](../dated-epochs.md) as it prints it, and again as it reads it. Another topic's cursor then names an unknown epoch. Nothing behind the port sees the mixed name. The outbox stores no epoch.

**Left to the user** [in an epoch that an earlier release drew](old-epoch-takes-other-topics-cursor.md).

**Cost.** If an epoch changes in the middle of the upgrade, old and new processes name it differently. A client that moves between them is then reset.

**Test.** `EpochTest`, and "another topic's cursor is refused" in `clients/test/wrong-cursors.test.ts`.
