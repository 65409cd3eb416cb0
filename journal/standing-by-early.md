# Standing by before the standby is given up

## The problem

A scenario kills 13 of 40 replicas, among them every puller and its standby, and allows 1,000 ms more lag. It came to 1,035 ms. A trace showed where the time went:

| Step | Done after, ms |
|---|---|
| The third in line gives up the other two, and takes the lane | 358 to 415 |
| It meets the home and then subscribes, in two round trips | 1,060 to 1,110 |
| Other columns are told the new lag | Up to 50 more |

These steps ran one after another, and their sum had no slack under the limit. So the scenario had passed by the luck of its timers.

## The choice

A keeper now stands by once all who are ahead of it have been silent for 240 ms. Standing by only opens links, so a wrong guess costs a handshake with each other region, and no second copy. The first round trip then overlaps the wait for proof of the silence.

| `-DseedShift` | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Before, ms | 1,035 | 1,130 | Not run | Not run |
| After | 904 | 969 | 860 | 841 |

A second standby at all times would save a whole round trip, but would poll every other region for good. Telling other columns at once of a lag that has fallen would save under 50 ms. Neither was built. On the longest link, of 200 ms, the sum can still pass the limit.
