# Closing Python's `Publisher` in a signal handler could deadlock

**Found by** a model that was testing the libraries on real processes.

**How it showed.** About one busy worker in 50 never ended after SIGTERM.

**Cause.** The handler ran inside `submit`, whose thread held two locks that `close` and the sending thread needed.

**Fix.** There is one lock, and it is reentrant. Every blocking call waits on a condition of it (`Latch`), which lets it go however deeply it is held. `Dispatcher.add` makes no call between its check and its changes, so a handler never sees half of them. A first version covered only `close`; a handler that publishes hung in the same way.

A second tester found that this fix had a fault of its own. A handler that raised inside `submit` left events queued with no turn asked for, and later calls took that turn for due. A flag that is set last now says whether one is.

Locks that are not the library's were [a bug of their own](python-handler-deadlocks-on-logging.md).

**Test.** `test_a_signal_handler_may_close_a_publisher_in_the_middle_of_submit`.

**Cost.** Not measured. Each blocking publish now wakes the loop itself.
