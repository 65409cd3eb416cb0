# SIGTERM did not end a replica whose disk hung

**Found by** a model testing the public interfaces.

**How it showed.** With fsyncs that did not return, a replica still ran 40 s after SIGTERM, against a promised `drain` and 10 s.

**Cause.** Stopping waited for every disk thread, and then synced once more, with no limit.

**Fix.** The files are closed on another thread, which gets 4 s. The process then logs a warning and exits 0. That loses no more than a kill does.

**Test.** `ExitTest` covers the limit. No test here hangs a real process's disk.

**Cost.** On a disk that needs over 4 s, the last moments of other homes' lanes are fetched again after the restart. A thread that the kernel cannot interrupt still keeps the process from ending.
