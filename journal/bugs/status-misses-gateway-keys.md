# `status` missed a gateway's bad keys

**Found by** a model testing the operator's tools.

**How it showed.** "No problems." beside a gateway whose certificate file was cut short, and whose certificate was about to end.

**Cause.** A gateway's report to its replica had no keys or limits in it.

**Fix.** The report ends with its key troubles, its certificates' ends and the limits that run short. Older replicas ignore that part. `Diagnosis` judges gateways and replicas by the same code.

**Cost.** Some bytes more in a report, twice a second.

**Test.** `operator-tools.test.ts`, "status names a gateway's bad key file".
