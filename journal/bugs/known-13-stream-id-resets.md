# An event stream's own id got a needless reset

**Found by** a model testing restores and epochs. A stream had `0-0` in its id for a topic that was not ready. The browser came back with it, and was reset although the topic had never had an event.

**Cause.** `0-0` was read as a cursor of an unknown history.

**Fix.** It now starts at the head if that is 0. If the topic has events, some may have been missed, and the reset stands.

**Test.** `EventStreamTest.thatPlaceIsResetOnlyIfTheTopicHasEvents`.

**Cost.** None.
