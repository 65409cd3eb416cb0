# Sending cut-off viewers on reset a replay

**Found by** a model that tested [that fix](isolated-replica-keeps-readers.md) on real processes. 0.8.0 does not have it.

**How it showed.** A region lost its majority while a slow viewer replayed from a cursor that was about to expire. The viewer was closed with 1013 after 246 of 600 events, and was reset when it came back.

**Cause.** The port closed every movable viewer that followed a cut-off home, even one that it still owed events.

**Fix.** It closes only those that have been sent all that it has.

**Test.** `CutOffReplayTest`.
