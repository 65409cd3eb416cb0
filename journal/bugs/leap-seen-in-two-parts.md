# A longer link was reported as full when its leap showed in two parts

**Found by** CI: `LongerLinkTest#norIsOneThatGrowsByLittleMoreThanTheGapsInItsFlows`, in a world that other changes had redrawn. A link with no cap, whose delay grew by 150 ms, was reported as a bottleneck of 127 kB/s.

**Cause.** `Gauge` takes a rise of over 120 ms between two datagrams for a longer route. A datagram's time in the receiver's socket is only bounded, so its delay counts only as far as it is proven. On one flow the first late datagram proved 112 ms, and the next 148 ms. Neither rise was a leap, so all of it counted as a queue that had grown, and rate control found the link full. The gauge allowed for a late remainder only after a first part of over 120 ms.

**Fix.** If a rise would be a leap with its unproven part, it is added to the next datagram's rise. A sum of over 120 ms is a doubtful leap, which counts once a third datagram shows no growth.

**Test.** The one above, unchanged. It fails without the fix.

**Cost.** A real queue that grows this fast while the receiver is slow to read is overlooked for one datagram. Not measured.

**Wrong guess.** The recent changes to pacing and to the hosts' share of losses were suspected. The window that was found full was not paced and lost nothing, and the rule for leaps is older than they are.

**Not chosen.** Adding up any two rises would also change how every tightly capped link is measured.
