# A replica that was stopping could exit with 70

**Found by** a model searching the logs of other runs for an exception that had been seen once.

**How it showed.** After SIGTERM, one replica logged a `RejectedExecutionException` and halted without closing its files. Another logged it for an admin request.

**Cause.** The core thread ends before the threads that serve gateways and the admin port. A publish that a gateway sent in between was refused with an exception, which counts as a broken core.

**Fix.** `CoreThread` drops input once it is stopping. The gateway's link closes a moment later, as it did.

**Cost.** None. The window is too short to hit at will, so the fix was not seen on real processes.

**Test.** `CoreThreadTest`.
