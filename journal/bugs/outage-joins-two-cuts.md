# Two cuts counted as one, if the link healed while the home had no majority

**Found by** the model that fixed [the outage's share of the hold](home-outage-spends-the-hold.md).

**How it showed.** The second cut got only what the first had left of `max_hold`, so viewers were reset too soon.

**Cause.** Only a leader ends an absence, and the next leader had been down while the region was back.

**Fix.** A replica that heard the region tells the leader how far it had confirmed the lane. If that includes the entry which records the absence, the region has been back since, and the leader starts a new absence. No clocks are compared. Earlier releases skip the message.

**Options.** Starting every absence anew after an outage needs no message, but a restart must never renew a hold.

**Test.** `WholeHoldTest.thoughAnEarlierCutEndedWhileTheHomeHadNoMajority`.

**Cost.** One small message a second from each such replica, until the leader has acted.

## When that replica restarts

The word was only in memory, so it was lost if every replica that heard the region restarted before the home worked again.

**Fix.** While there is no leader to tell, the replica stores the word as the name of an empty file, as it already did for expiry that it had heard of (`NamedPosition`). The next process goes on from there. The word is a fact about a position, so an old file renews no hold. Release 0.8.0 ignores the file.

**Cost.** One fsync for each lane and returning region, in an outage.

**Test.** `WholeHoldTest.orHasRestartedSince`, and its mutant.

**What no fix can cover.** If every replica that heard the region loses its disk, or dies within seconds of hearing it, the home has no evidence of the return.
