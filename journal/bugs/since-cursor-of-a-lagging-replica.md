# A lagging replica's answer to `since` led to earlier events

**Found by** a model that was testing the fixes to history on real processes.

**How it showed.** A replica that was behind the time in `since` gave an empty page, with its own head as the cursor. Going on from there gave events from before that time.

**Cause.** "I have no such event" was taken for "the start is at my head".

**Fix.** An empty answer needs a copy that is complete as of `since`, or as of the request if `since` is later. Otherwise the request waits for that for up to 2 s, and then gets `not_ready`.

**Test.** `MovingHistoryTest.norDoesTheCursorThatALaggingReplicaGivesForIt`.

**Cost.** A cut-off region refuses a `since` that lies after the cut began. It still serves every page that has an event. Asking for "since now" takes as long as the replica's lag.

**What a second tester found.** The first fix missed a topic that had no event yet, which takes a shorter way. Its waiting requests also kept their room for a page, so that others could be refused. Both are mended.
