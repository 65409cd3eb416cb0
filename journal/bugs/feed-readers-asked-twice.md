# Feed readers hid a reset, repeated one, or hung

**Found by** models testing the connectors, and faults that users of similar systems have reported.

**How it showed.**

- With one part's cursor past the home's last number, no library passed the reset on. Each then skipped 20 of 30 events.
- One absence gave Python and Java up to six resets.
- A load that outlasted `retention` was followed by a reset, for ever.
- Python, read with a timeout of 100 ms, never got past a gap.
- A Java listener that waited for a new feed's `started()` hung.

**Cause.** After a part's reset, a reader dropped it, and asked all parts again from their old cursors to learn whether there was a gap. A late reset comes after `subscribed`, which was taken to mean that there was none. Parts that had not expired yet kept their cursors. The reader then closed all eight, and subscribed a third time only once the application had loaded. Python did all that inside the caller's wait. Java's feed sent no scouts.

**Fix.** A reset is believed. The reader subscribes to every part from its head, tells the one reset once all have answered, and keeps those subscriptions. Python keeps that state in the feed. Java's `started()` uses its parts' scouts.

**Wrong guesses.** Keeping the old subscriptions and reading to their heads needs no new request, but a rollback resets all eight at different moments, which is eight resets. Taking the heads as they come repeats events if the replica is behind, so a part keeps a later cursor of the same epoch, unless the reset was `unknown_cursor`.

**Tests.** `reading-feeds.ts` in the conformance suite, and one test each for Python's timeout and Java's wait.

**Cost.** A gap now also skips the events that other parts still had. The reload covers them, but a log of edits lacks them.
