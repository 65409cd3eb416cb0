# Replicas could not restart once a misspelt region was corrected

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** `oregan` was added and then corrected to `oregon`. Running replicas refused the correction, and one that crashed exited at each start.

**Cause.** A file that was refused while a process ran was a fatal error at its start.

**Fix.** A replica starts on its record, and refuses such a file as it did before. The refusal says how to mend a misspelt name. [What is in force](../../design/settings.md) has the rules.

**What remains.** The corrected region needs new ids. Only the logs could show that the misspelt one never formed.

**Test.** `LiveConfigTest.aReplicaStartsOnAFileThatCorrectsTheNameOfAnotherRegion`.

**Cost.** None.
