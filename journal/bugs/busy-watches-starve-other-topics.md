# On a slow link, busy watches stopped a connection's other topics

**Found by** a model testing the port under stress. A page on 1 Mbit/s watched 20 busy gauges. In a minute it got 4,000 values, none of 60 chat events, and no answer to a new `subscribe`.

**Cause.** A watch sends from memory, and a topic that is behind needs a page. Reads started only after the turns, by when the watches had filled the socket again. On a slower link there is a second way: a page is dropped if a review finds the socket full, so it may never last until its turn.

**Fix.** Reads start as the socket drains. If a write with nothing from a page is found stalled, pages are owed the next 20 KiB, and the other topics wait for that. A subscription whose page was dropped unused returns at once to its place in the line for reads. Two simpler rules let other topics overtake it for ever in the test: sending it to the front, and returning it only at its next turn.

At first they were owed one page, however small. A model that tested that fix found 200 quiet boards sharing two turns a second, and some 55 s late.

Letting a stalled reader keep one page would have been simpler, but readers that never return would then fill that budget for good.

**Test.** `SlowLinkTest`, with several speeds of link and of reads. Its first socket was stalled for 2 s by any write, however small, so that a status frame took every turn that was kept for a page. A real socket has room once a small write has drained, so the test's now stalls on events.

**Cost.** On a connection whose socket is found full while it replays, live topics can wait for reads, 2 s at most. A read is waited for only once. If reads take longer than that, a page gets its turn only when it comes within half a second of the socket draining.
