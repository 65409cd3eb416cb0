# In Python and Go, a pause in a large replay can end in a reset

**Found by** a model that was testing the libraries.

**Cause.** A loop that holds 1 MiB, and pauses for 100 ms, is unsubscribed so that its socket's other topics can go on. When it has room it subscribes again, and the replica judges that cursor afresh. If its events have expired meanwhile it gets a reset, though a replay that had stayed subscribed could have finished.

**A fix that was tried,** in Python. A stream that is in a replay keeps the socket, and the other topics move to a new one. Against a scripted replica:

| Case | Today | With it |
|---|---|---|
| One replay pauses | A reset | All 20 events |
| Two replays pause | A reset | A reset, since only one can keep the socket |
| One pauses, and the replica takes no second socket | The other topic goes on | The other topic gets nothing |

So every slow replay would put up to 999 healthy topics through a reconnect, to spare only those that began within seconds of expiry. It was not kept, or ported to Go.

**Not built.** A socket for each replay breaks the limit of 100, and a larger buffer that of 1 MiB. A request that pauses one topic would leave megabytes on their way, with nowhere to put them. A replica could remember each replay that a connection has left, but that is up to 1,000 more records for each.

**Fix.** The library returns with `"resumes":true`, and the replica judges that cursor as of when the socket opened. It needs to remember nothing. A client that says so falsely gets only what it could have had by subscribing then and reading slowly, and only while the events are on disk. Any other cursor is judged as before. A parked loop holds no events, as a stalled reader holds none, so it has the same 15 s or more.

**Cost.** One field in `subscribe`, which 0.8.0 ignores. Support shows such a subscription as asked for when its socket opened.

**Tests.** `WebSocketTest.aCursorThatResumesIsJudgedAsOfWhenItsConnectionOpened`, `TestAParkedStreamSaysThatItResumes` in Go, and Python's `test_a_pause_does_not_lose_a_replay_whose_events_have_since_expired`. That one was marked, and its scripted replica now honours the field.
