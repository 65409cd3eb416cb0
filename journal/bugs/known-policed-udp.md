# Policed UDP left regions far behind (partly fixed)

**Found by** the audit, and by a model that recorded clients' requests.

**How it showed.** With UDP into each region policed to a quarter of the feed, and TCP left alone, regions stayed 24 to 36 s behind.

**Cause.** Hardly any trial of TCP began: the log of one run shows two in 40 s. A trial needs three periods in a row with no queue and no rising rate. Hosts that were short of processors added over 8 ms to most round trips, which counted as a queue. And flows that share a policer take turns, so their rates kept seeming to rise.

**Fix.** A queue is 25 ms, just under the 30 that a flow which is behind keeps on a full link. A rate rises only if it beats both of the last two periods. A sender that falls behind asks for reports at once, so each period has more of them.

**Wrong guess.** That lanes left each link before its trial could end.

**Cost.** A link that is full for everyone, with a buffer of 8 to 25 ms, now gets a trial too. That ends at TCP's first losses.

**Left.** Every pair of replicas still needs a trial of its own. TCP is offered twice what UDP carries now, and must beat UDP's best before the trial, so it loses when UDP's share has fallen meanwhile, and then waits 30 s. A path that also loses over 4% of all packets stays on UDP.

**Test.** `CarrierTrialTest#busyHostsAreNoQueue` and `#aRateThatSwingsIsNotRising`. `LossyPolicedLinkTest` is still marked.
