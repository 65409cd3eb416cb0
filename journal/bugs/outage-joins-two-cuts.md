# Two cuts counted as one, if the link healed while the home had no majority

**Found by** the model that fixed [the outage's share of the hold](home-outage-spends-the-hold.md).

**How it showed.** The second cut got only what the first had left of `max_hold`, so viewers were reset too soon.

**Cause.** Only a leader ends an absence, and the next leader had been down while the region was back.

**Fix.** A replica that heard the region tells the leader how far it had confirmed the lane. If that includes the entry which records the absence, the region has been back since, and the leader starts a new absence. No clocks are compared. Earlier releases skip the message.

**Options.** Starting every absence anew after an outage needs no message, but a restart must never renew a hold.

**Test.** `WholeHoldTest.thoughAnEarlierCutEndedWhileTheHomeHadNoMajority`.

**Cost.** One small message a second from each such replica, until the leader has acted.

**What remains.** The word is only in memory. It is lost if every replica that heard the region restarts before the home works again. `WholeHoldTest.orHasRestartedSince` shows that, under a mark.
