# In Python and Go, a pause in a large replay can end in a reset (open)

**Found by** a model that was testing the libraries.

**Cause.** A loop that holds 1 MiB, and pauses for 100 ms, is unsubscribed so that its socket's other topics can go on. When it has room it subscribes again, and the replica judges that cursor afresh. If its events have expired meanwhile it gets a reset, though a replay that had stayed subscribed could have finished.

**A fix that was tried,** in Python. A stream that is in a replay keeps the socket, and the other topics move to a new one. Against a scripted replica:

| Case | Today | With it |
|---|---|---|
| One replay pauses | A reset | All 20 events |
| Two replays pause | A reset | A reset, since only one can keep the socket |
| One pauses, and the replica takes no second socket | The other topic goes on | The other topic gets nothing |

So every slow replay would put up to 999 healthy topics through a reconnect, to spare only those that began within seconds of expiry. It was not kept, or ported to Go.

**Not built.** A replica could let a connection resume a replay that it had left, but the contract gives an expired cursor a reset. A socket for each replay breaks the limit of 100, and a larger buffer that of 1 MiB. What would serve is a request that pauses one topic, which is new protocol.

**Test,** marked: `test_a_pause_does_not_lose_a_replay_whose_events_have_since_expired` in `clients/python/tests/test_real_programs.py`.
