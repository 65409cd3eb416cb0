# A gateway that had seen lost events did not end the epoch

**Found by** a model that was testing restores on real processes.

**How it showed.** A home went back to unmarked block snapshots, and no client carried a seal. A gateway that had delivered the lost events attached again, and the epoch stayed. All 24 old cursors were accepted, so their holders skipped an event. There were two cases.

**The gateway was late, and followed no topic.** The home had by then passed the gateway's position. A replica moved a gateway with no topic straight to the end of the lane, so it never compared the entry that the gateway came with. Such a gateway now takes the next entry first, like any other. That costs at most one read from disk for each lane when a gateway attaches.

**The home had changed its epoch since the snapshots.** This case was [fixed later](gateway-of-a-later-epoch-is-no-witness.md). A replica passes on only a gateway's entry of the present epoch. The message that would carry another epoch's is also sent by strays, whose epochs must end nothing, so a fix needs a message of its own.

**Test.** `FaintEvidenceTest` has both.
