# Tests that judged the machine

## `live` in Sydney

At a load of about 160, `browser.test.ts` and `ClusterTest` both gave up waiting for Sydney to be `live` after a cut. The first failed again in the next run. The guess was that the new pacing of backlogs had slowed healing. That was wrong:

| Three regions of three, healed by way of Mumbai, at a load of 66 to 90 | Cuts | Until `live` | Lag bound once caught up |
|---|---|---|---|
| 0.5.0 | 6 | 1.3 to 4.2 s | 640 to 830 ms |
| This build | 7 | 3.6 to 5.2 s | 640 to 860 ms |

The two ran one after the other, and neither at the load that failed. The distance leaves a busy machine 140 to 360 ms, and past that `lagging` is the right answer.

A longer wait was not tried, since it would only wait for a quiet moment. Both tests now catch up over the full distance, and then shorten the links to 5 ms. That alone checks less, so `FarViewerTest` requires `live` at the full distance in simulated time. The console's and the outbox's tests still wait for `live` in Sydney, with one replica in each region.

## Ports

`lantern dev --port 0` chose ports seconds before its replicas listened, in a range that other clusters and tests also used. No collision was seen. All now hold a twin of each port until they exit.

## Rows

One wait of 60 s covered the relaying of 100,000 outbox rows, and ran out. The test now waits for each 10,000.
