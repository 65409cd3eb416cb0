# A region that stalls as a whole looks cut (open)

**Found by** a model that read the design for exceptions to promise 4.

**How it shows.** All of a region's replicas stand still for 250 ms. A region that it feeds turns to another source, and some bytes come from both. No subscriber gets an event twice.

**Cause.** A puller gives a wholly quiet region up after 120 ms. A sender that wakes ends its subscriptions only after a pause of about 300 ms, since it cannot know at once whether its neighbours paused too.

**Why it is not fixed.** None of these was built.

| Option | Against it |
|---|---|
| Pullers always wait 300 ms | Every cut is found 180 ms later |
| Senders end subscriptions after 120 ms | One replica's pause of that length would stall its lanes for two more round trips |
| A sender that wakes holds its pieces until a neighbour proves to have run, or the puller has spoken again | It is the likeliest cure, but needs the times at which each neighbour's queued frames were sent |

**Test.** `NeedlessCopiesTest#thoughAllOfARegionStandsStillForAQuarterOfASecond`, marked.
