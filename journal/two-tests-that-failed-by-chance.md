# Two tests that failed by chance

## A rollout behind HAProxy cost a viewer a third attempt

It happened once, on a saturated machine, and about 20 more runs did not repeat it. The guess was that the second gateway stopped before HAProxy had seen the first return. With HAProxy's checks slowed from 100 ms to 700, 2 of 8 runs failed in the same way.

There were two ways into that gap:

- With a `drain` of 4 s, a gateway sent its viewers away after only 200 ms. It now waits a quarter of `drain`, up to the same second as before. No slowed run failed in that way again.
- A viewer who arrives in the gap can fail several times. That was 1 of 8 slowed runs. HAProxy 2.6 cannot wait between retries of a 503, so the gap stays, but it now checks a server that is down every 20 ms.

## A replica did not outlive sockets that held large heads

The message was lost, since the run's summary showed only its last 40 lines. It now shows each failure. 53 runs under load did not repeat it.

The likeliest cause is the test's port. It came from the kernel's own range, seconds before the replica listened on it. In a trial, other listeners took 12 of 1,500 such ports. Tests now take ports from below that range.
