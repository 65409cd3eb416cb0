# Smaller ways of turning the wrong client away

**Found by** a model reading the client port. None was shown on real processes.

| What | Fix | Test |
|---|---|---|
| A far home that filled `publish_bytes` made the door treat healthy homes as overloaded | Only the home that holds most at that door is | `AdmissionControllerTest` |
| A `"key"` inside an event's data made first attempts look like retries, which give way | Only the event's own member counts | `OpeningTest` |
| A spill write that had failed or hung was shared with later readers of that event, who were then closed | They get a copy of their own | `SpillBufferTest` |
| History readers with a valid token lost their held input first, as if they had none | They count under their user and project | None |
| A replica that was behind chose viewers that it had already sent away, and so shed slowly | It skips them | None |
| A client that had already closed put a stack trace in the log | A closed socket's option is not set | None |
