# A restored home stayed down if its replacement had been smaller

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** A home of three was replaced by one replica, and then restored from its backup. The two empty replicas were fenced, and the home acknowledged 0 of 10 publishes.

**Cause.** That of [the fenced newcomer](newcomer-is-fenced-after-a-restore.md). Only an address of the replacement was taken back.

**Fix.** [A stated life](../a-stated-life.md). Empty and marked folders take the file's number, at any address. The same script now has 10 of 10 acknowledged.

**Test.** `RestoredLifeTest#aRestoreOntoNewMachinesFencesTheOldOnes`, whose empty replicas stand where no home has, and `#aMarkedBackupIsRestoredInPlaceOfTheNewHome`.

**Cost.** A restored home past its first life waits for another region, or for `lantern form --unconfirmed`.
