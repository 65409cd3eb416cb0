# Going back to 0.4.0 resets the cursors of a newer epoch (no fix is possible)

**Found by** a model attacking [dated epochs](../dated-epochs.md). Going back to 0.4.0, or to one gateway of it, reset 24 of 24 cursors of an epoch that this release had drawn. Epochs that began under 0.4.0 are not affected.

**Cause.** This release names an epoch differently for each topic, so that [another topic's cursor is refused](known-2-other-topics-cursor.md).

**Why it stays.** 0.4.0 accepts one name for all of a lane's topics. So a cursor that it accepts says nothing of its topic, and the two bugs cannot both be fixed. Zeros before the number could carry the topic, but a client builds its cursors from an epoch and a number, and would drop them. Drawing epochs in the old way until going back is ruled out would only move the choice: nothing ever rules it out, and each such epoch would have the other bug for life. We kept the reset, since the other bug skips events in silence.

**Test.** `EpochTest.theLastReleaseKnowsThisOnesCursors`, marked as a known bug.

**Later.** A [feature level](../feature-level.md) does rule going back out. Processes of 0.4.0 are refused, and the marked test was deleted. `scripts/upgrade-run` shows that going back to 0.5.0 resets no cursor.
