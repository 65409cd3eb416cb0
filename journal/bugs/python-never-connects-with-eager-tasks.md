# A Python subscription never connected on a loop with eager tasks

**Found by** a model that was testing the libraries on real processes.

**How it showed.** `async for` waited without end, and nothing was reported.

**Cause.** The connection's task started before its first topic was added, and ended at once.

**Fix.** The task first yields to the loop.

**Test.** `test_a_subscription_connects_on_a_loop_with_eager_tasks`, which needs Python 3.12, in `clients/python/tests`.

**Cost.** None.
