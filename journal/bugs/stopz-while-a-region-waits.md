# `/stopz` said yes while a rebooted region waited for all its replicas

**Found by** a model testing the operator's tools.

**How it showed.** Three replicas lost power, and two came back. Both answered 200, although the region could recover only with all three.

**Cause.** A replica counted as needed only if its vote counted, and after a reboot it does not yet.

**Fix.** A voter with no leader that reaches another voter is needed. One that reaches nobody still is not: its region may be doing well without it.

**Cost.** A rolling restart waits until the region has recovered.

**Test.** `SparingAVoterTest#rebootedReplicasThatWaitForTheLastOneAreNeeded`.
