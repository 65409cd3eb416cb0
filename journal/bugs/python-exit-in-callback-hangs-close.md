# `sys.exit` in a callback ended Python's sending thread

**Found by** a model that was testing the libraries on real processes.

**How it showed.** Later events got no outcome, and `close` never returned.

**Cause.** A future catches `Exception` from its callbacks, but not `SystemExit`.

**Fix.** Whatever a callback raises is logged, and the thread goes on.

**Test.** `test_a_callback_that_exits_stops_no_later_event`.

**Cost.** None.
