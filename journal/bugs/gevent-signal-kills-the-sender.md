# Under gevent, a signal could end the sending greenlet, and `close` then hung

**Found by** a model that was testing the fix for gevent. Of 10 busy workers whose SIGTERM handler called `sys.exit`, 3 never ended. Ctrl-C did the same, and so did the build before that fix.

**Cause.** A handler runs in whichever greenlet is running. In the sending one, its exception ended the loop, and the main greenlet never saw it.

**Fix.** The exception is thrown into the main greenlet, once, and the loop runs on. A request that it broke off is retried. After that, 0 of 20 workers hung.

**Test.** `test_a_signal_that_lands_in_the_sending_greenlet_ends_the_program`, in `clients/python/tests/test_real_programs.py`.

**Cost.** None.

**What is left,** as that test's marked case. An exception that lands in the loop's own bookkeeping, such as between taking a batch and sending it, leaves those events with no outcome, and `close` waits for them. Masking signals for each turn would not do, since gevent's real threads could still take one. Starting a new loop with every unsettled event would, and was not built.
