# One paused replica crowded out consoles

**Found by** a model trying the operator's tools.

**How it showed.** With one replica paused, four or more consoles on another got "too many views at once".

**Cause.** A replica gathered four views at once, to bound its sockets. Each kept its place for 3 s while it waited for the one replica, though it then held one socket.

**Fix.** `CallQueues` bounds the sockets themselves, at four for each address. A call waits its turn within its usual timeout. The limit on views now only bounds memory, and is 16.

Sharing one view among callers was not built. Each replica checks the caller's token, so one bad token would have spoiled everyone's view.

**Cost.** A replica may hold 16 views in memory, and not 4.

**Test.** `console-faults.test.ts` and `CallQueuesTest`.
