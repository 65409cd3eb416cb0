# Two replicas that lost `in-force.yaml` lifted a list

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** One replica of the home and one of a barred region restarted without that file. The barred region then served the home's events, though no config file had ever allowed it.

**Cause.** A folder with an index and no record passed for one of 0.5.0, which kept every home. Other replicas' lists won only if they had counted more orders, and a list that came with its home has had none.

**Fix.** A record says whether it is known, assumed or lost. Any known record narrows one that is not. A folder past feature level 1 cannot be of 0.5.0, so its record counts as lost, and it sends nothing to another region until it has one again. [What is in force](../../design/settings.md) has the rules.

**Test.** `OrderedListsTest.lostRecordsLeakNothingThoughTheFileIsStaleAndNobodyAnswers` and `foldersThatPassForThoseOfAnOldReleaseTakeTheOthersLists`.

**Cost.** If every replica has lost its record, no region is fed until `lantern config apply`.
