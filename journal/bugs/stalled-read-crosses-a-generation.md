# An edit of a new generation was sent under the old one

**Found by** a model attacking the fixes to the outbox. One of the relay's connections stalled for 3 s. Meanwhile a generation began, a page loaded, and its board was edited. The page stayed `live` without that edit.

**Cause.** The relay checked the generation, and read the rows in a later statement, which saw later commits. The new row went out with its own number, which pages of the new generation ignore.

**Fix.** It checks the generation again after the read.

**Test.** "an edit that comes after a generation is not sent under the one before" in `outbox-migrations.test.ts`.

**Cost.** Two more small queries in each round.
