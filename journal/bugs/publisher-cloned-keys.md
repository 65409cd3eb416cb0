# Copies of one process drew the same keys

**Found by** a model testing faults that users of similar systems have reported.

**How it showed.** A backend was started twice from one memory snapshot. Ten events were acknowledged, and five stored: the second copy's were taken for repeats.

**Cause.** Both publishers made a key from a counter and a prefix that the constructor drew.

**Fix.** Each key is drawn whole when its event is published: 72 random bits, and the time. The time is for a copied machine whose random source has not been seeded again. Node's `randomUUID` was passed over, since it draws 128 ahead. So was drawing again on a first attempt's `duplicate`, which a browser's own resend also causes.

**Tests.** `publisher-doubt.test.ts` starts one snapshot twice. Java has no such snapshot here, so `PublisherTest#keysShareNoPartThatACopyOfTheProcessWouldHaveToo` checks the keys' form.

**Cost.** One call to the random source for each event, and keys of 22 or 23 bytes.
