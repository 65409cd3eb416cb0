# An event that misdescribes its change leaves pages wrong (open)

**Found by** a model testing pages and the outbox.

**Cause.** The meaning of an event is in the application's own code. A right event and a wrong one are both just JSON with the next number, so no rule in the relay or the client can tell them apart. The same holds for a snapshot whose cards and number come from two statements.

**What a fix needs.** The application would have to supply a hash of the board with each event, and compute the same in the page. That is a new feature, and no fix for programs that lack it.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
