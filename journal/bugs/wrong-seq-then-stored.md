# An event that failed with `wrong_seq` was stored afterwards

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** Number 2 was sent into a cut. Its retry got `wrong_seq` at head 0, and so did the caller. Number 1 came, the cut healed, and the first attempt was stored.

**Cause.** Any `wrong_seq` ended an event's doubt. It shows only that no attempt has been stored so far.

**Fix.** It ends the doubt only if `head` has reached the event's number. Otherwise the code is `outcome_unknown`.

**Tests.** "number 2, unanswered and then refused" in `publisher-doubt.test.ts`, and `BacklogTest#aWrongSeqEndsTheDoubtOnlyIfTheNumberIsUsed`.

**Cost.** None but the vaguer answer.
