# The simulator's judge knew only of expiry that had committed

**Found by** `files` seed 29, in which a crowd's cursors were refused as expired.

**How it showed.** A home with a `retention` of 8 s could commit nothing after 10.3 s. At 15.1 s its leader said that position 41 was overdue, and a replica with a full disk took that word. At 25.5 s that replica refused cursors whose events were over 15 s old. The judge called that early.

**Cause.** The judge read expiry only from committed entries. [A full disk](../freeing-a-full-disk.md) also takes its leader's word, since it must free itself before anything can commit.

**Fix.** The judge takes that word too, but only if the position had reached every region a whole `retention` before it was said. That is the test which committed expiry must pass. Otherwise a refusal fails as before. The product is unchanged.

**Wrong guess.** The replica had just been rolled back, so an index that counted lost events as expired was suspected first.

**Test.** `files` seed 29, until its draws shift.
