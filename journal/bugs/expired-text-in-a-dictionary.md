# Text of expired events stays in a dictionary

This bug is open.

**Found by** a model reading [the journal](../erasing-expired-events.md) for what it admits.

**How it shows.** Text that four or more events share goes into a dictionary. Later events are compressed with it, and are then held for a region that is cut off. The text stays for up to `max_hold` after the events that it came from have expired. No client is given it.

**No fix keeps compression and the hold.** The later events cannot be read without that text, and may not be lost. Compressing them again would change their entries, and with them the chain hash on every replica. Training only on events that every region lacks would not help, since the hold may begin anywhere among them.

**Test.** `ErasureTest#alsoWhatManyEventsHadInCommon`, marked as a known bug.
