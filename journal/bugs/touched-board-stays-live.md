# A change in another table was lost if the board's row stayed the same

**Found by** a model testing the clients and connectors. Cards had a table of their own, and each change also set the board's `updated_at`, as the manual asks. That column held whole seconds, so a second change within one second never reached the page, which stayed `live`.

**Cause.** The trigger wrote no reset for an update that left the row's text as it was.

**Fix.** Every update that does not take the board to an event's number is a change with no event. That also removes the cast to text through which [a stranger's code ran](outbox-definer-for-anyone.md).

**Test.** `outbox-mistakes.test.ts`: "a change needs a reset unless it takes its board to the number of an event".

**Wrong guesses.** The manual could have asked for `seq = seq + 1`, but applications that follow the released one would have stayed wrong.

**Cost.** An update that changes nothing now reloads viewers. If the code that serves snapshots makes one, as an upsert would, its pages reload without end.
