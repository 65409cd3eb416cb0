# The rollback guard rested for 90 ms after each write

**Found by** a model that read the project's history, after a rollback of data volumes had gone unseen in one run of four on a saturated machine.

**Cause.** 822f37a9 let the guard's thread rest after each write, to save 0.01 core. A process that was killed in that time left a guard that lacked its last acknowledged events. A snapshot from just before them then passed for a reboot. Whether that caused the failed run is not known.

**Fix.** That commit is taken back, so each fsync wakes the thread again.

**Test.** `RollbackGuardFileTest.eachReadingIsWrittenWithNoRestAfterTheLast`.

**Cost.** The 0.01 core that the commit had measured.

**What is left.** An acknowledgement does not wait for the guard's write, so a kill between the two still leaves it behind. That window is open, as `known-1-rollback-unseen`.
