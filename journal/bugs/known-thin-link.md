# A thin link with room for its feed carries too little of it (open)

**Found by** a model that recorded clients' requests under network faults.

**How it shows.** An only link of 50 kB/s falls ever further behind on a feed of 30 kB/s.

**Cause.** Measured in the simulator, between two regions of three with eight lanes each. The link is kept full, and events get about 20 kB/s of it.

| What crosses | kB/s |
|---|---|
| Headers of datagrams that hold only control messages, 95 a second | 9.4 |
| Adverts | 5.7 |
| Reports | 3.9 |
| The publishing service's own messages | 3.1 |
| Headers of datagrams with events | 2.6 |
| Surveys and plans | 2.0 |
| Progress, orders and answers to requests | 3.0 |

A later measurement gave events 17 kB/s. On a link of 70 kB/s they got about 30, and the region stayed 10 s behind. So the test needs control to shrink to about a third.

**Why it is not fixed.** Control would have to shrink by more than half. Most of it is the four polls a second on each of nine flows. Slowing those on a thin link means lengthening the 1 s lease and the times after which a source is silent, at both ends at once, and a replica of the previous release would not.

**Tried, and not kept.** Control messages waited 200 ms to share a datagram, on every link. The region was then 18.2 s behind, against 18.3, in one run each. So fewer headers alone gain nothing.

**Test.** `AwkwardLinkTest#aThinLinkCarriesAFeedOfThreeFifthsOfItsRate`, still marked.
