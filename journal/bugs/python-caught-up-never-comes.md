# Python's `caught_up` could be false at a replay's last event

**Found by** a model that was testing the libraries on real processes.

**How it showed.** A job that breaks at `caught_up` waited for ever after one cut.

**Cause.** `caught_up` needed the topic to be served at that very moment.

**Fix.** It needs only that the last answer's head has been delivered.

**Test.** `test_a_replay_is_over_at_its_last_event_though_the_socket_has_since_closed`.

**Cost.** None.
