# Empty folders applied a narrowing that nobody had ordered

**Found by** a model that was testing the operator's guides on real processes. 0.6.0 has it too.

**How it showed.** A narrower list was pending. The region that it would bar was restored from one backup and two empty folders, which started a little before the backup. Those two refused the home's topics with `wrong_region`, also after a restart, while the third served them. No event was lost.

**Cause.** An empty folder assumes its file until a neighbour's known record replaces that. But its record became known itself once its own home's log was current, and either any neighbour had answered or it had every home's log. The other empty folder's answer was enough, and so were logs that allowed more than the file.

**Fix.** The record stays assumed until every neighbour has answered, or it has every home's log and admits all that those do.

**Not chosen.** Letting an assumed record follow a log against its file. That log may have been restored from before a narrowing.

**Test.** `LoggedSettingsTest.twoEmptyFoldersApplyNoPendingNarrowingBeforeTheThirdAnswers`, and two mutants.

**Cost.** While a neighbour and another home are both down, a new region's records stay assumed for longer. Idempotency keys last the full 5 minutes meanwhile.

**What is left.** A region whose folders are all empty still takes its file's narrower list, until the file is mended.
