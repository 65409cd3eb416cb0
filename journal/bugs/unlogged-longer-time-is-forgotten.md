**Why it is no bug.** The log owns a home's times, and no time fell below the log's. With the record and the file both gone, the replica has nothing else to go by. If a longer time waited for the log, a home with no majority could not be told to keep its events longer. So [the judge changed](../judging-settings.md).

**Test.** `LoggedSettingsTest.aLongerTimeThatOnlyALostRecordAndFileHadFallsNoLowerThanTheLog`.
