# An idle replica refused viewers for bytes that nobody held

**Found by** a model testing the client port. After 3,600 viewers had each sent 20 subscriptions in one write, a viewer with 45 got 1013 on every try.

**Cause.** A socket was measured while its requests waited, and not again once they were answered. The stale charges filled the budget, and a newcomer that held more than any of them was the first to be shed.

**Fix.** A WebSocket is measured again when its last waiting request has been answered, and an HTTP connection when its last reply has left.

**Test.** `KeptBytesTest.requestsThatHaveBeenAnsweredNoLongerCount`.

**Cost.** One comparison for each write to a WebSocket.
