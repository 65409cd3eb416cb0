# In Python and Go, the waits for slow loops added up

**Found by** a model testing the connectors.

**How it showed.** One client had 100 slow loops, each with a replay of over 1 MiB. A quick loop beside them got its events up to 8.5 s late.

**Cause.** The socket stopped reading for 100 ms before it left a full topic, and did so for one topic after another.

**Fix.** After a wait in vain, full topics are left at once for a second. So such waits take at most a tenth of the socket's time.

**Tests.** `test_the_waits_for_slow_loops_do_not_add_up`, and its like in `session_test.go`.

**Cost.** In that second, a loop that is only a little behind is unsubscribed too, and the events that were on their way are sent again.
