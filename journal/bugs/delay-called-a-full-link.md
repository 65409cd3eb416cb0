# A longer delay was reported as a full link

**Found by** earlier testing, and listed among the known issues.

**How it showed.** When an only link's delay went from 60 to 1,500 ms, `lantern status` named it as a bottleneck, though it had no cap.

**Cause.** A delay counts as the path's own only after 5 to 10 s. Until then rate control took it for a queue, limited the link, and told the planner that it was full.

**Fix.** A flow fills a queue bit by bit. So a delay that leaps by over 120 ms between two datagrams, and by over four times the gap between them, is left out of what rate control sees. Routes still see it.

**Cost.** Another sender's burst into a deep buffer is not backed off from. A delay that grows gradually is still taken for a queue.

**Test.** `LongerLinkTest`.
