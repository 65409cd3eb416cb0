# One user's unread pages got a colleague's large page refused

**Found by** the audit's part `pressure`, seed 6303. One user left large history pages unread on a replica with a heap of 128 MiB. Another user of the same project got 429 for 21 reads.

**Cause.** A page is taken back only if its owner stays the heavier. An owner's weight is half its user's bytes and half its project's. The comparison counted the whole page against the taker, though the project's half weighs on both. With room for only three large pages, that was enough to refuse the first.

**Fix.** Between owners who share a user or a project, only the other half counts.

**Test.** `HeldPagesTest`. Of two more audits, one had no refused read. The other, at a load average of 160, had nine, which were not traced. A colleague's second page is still refused while it would make it the heavier.

**Cost.** None.
