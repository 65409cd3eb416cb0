# A foreign publish leaves a board's pages wrong (open)

**Found by** a model testing pages and the outbox.

**Cause.** A page cannot tell an event that the database wrote from one that it did not. A foreign reset takes a number that no snapshot reaches, so pages reload until the next edit.

**What a fix needs.** The home must refuse both on a topic that a relay has claimed. That is a new field in the protocol and a stored bit for each topic, and was not built. A relay cannot notice by itself, as it may not subscribe, and learns a topic's head only by publishing.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
