# Two restored homes that waited for a third named themselves as unheard

**Found by** a model that was testing restores on real processes, in 3 runs of 3.

**Cause.** The wait is right: only the third home can have a revocation that both backups lack. But one message served every cause of that `not_ready`, and it said that the topic's home was not heard.

**Fix.** The message gives both causes. It does not name the home that is waited for, since only the copying leader knows that. `lantern status` shows which is down.

**Test.** `CopiedRevocationsTest.twoRestoredHomesDoNotVouchForEachOther` shows that the wait is needed. No test holds the wording.

**Cost.** None.
