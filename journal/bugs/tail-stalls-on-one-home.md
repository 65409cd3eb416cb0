# `lantern tail` printed nothing while one of its topics was not ready

**Found by** a model testing the clients. A replica had not heard one of two homes, and `tail` printed none of the other's 20 events.

**Cause.** It left a stream at any error, though a replica keeps the stream open for the other topics.

**Fix.** It tries each of its replicas once, and then stays. A replica closes a stream that it refuses whole.

**Test.** `ClientCommandsTest#tailPrintsOneTopicWhileAnotherIsNotReady`.

**Cost.** Once it stays, it does not see that another replica has become able to serve that topic.
