# `close` in a signal handler deadlocked if its thread was logging or reading a future

**Found by** a model that was testing [the fix for the library's own locks](python-close-in-sigterm-handler-deadlocks.md).

**Cause.** The interrupted thread held the lock of a logging handler, or of a future from `submit`. The sending thread needed it, to log httpx's line or to complete that future, while `close` waited for the sending thread.

**Fix.** The sending thread waits at most a second for either. A filter hands its log records to a thread of their own, in order. If one is not written within a second, later ones are not waited for, and those past 1,000 are dropped. A future whose lock is held for a second is completed by a worker.

**A fault of that fix,** found by a second tester. Under eventlet every green thread finds the loop running, so the filter handed each record on for ever, and nothing was published. It now asks which thread it is on.

**Not chosen.** Releasing the logging lock during the wait, as is done with the library's own: the stream under it has another lock. A bound on `close` would end the hang, but with the events unsent.

**Tests.** `test_a_signal_handler_may_close_a_publisher_in_the_middle_of_logging` and the next two, in `clients/python/tests/test_real_programs.py`.

**Cost.** One more idle thread for each publisher in use, one more lock taken for each `submit`, and a change of threads for each record that the sending thread logs. None was measured.

**What no library can mend.** A future's callback of the application's own, which takes a lock that the interrupted thread holds, blocks the sending thread. The manual says that callbacks must not block.
