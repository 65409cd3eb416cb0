# Running gateways refuse a home that was restored from before it grew

This bug is open.

**Found by** a model that was following the operator's guides on real processes. It showed in 2 runs of 2.

**Steps.**

1. Form a home of one replica, with a gateway, and back the replica up.
2. Grow the home to three with `lantern members add`.
3. Restore the first replica from that backup, marked, and start the other two on empty folders. Leave the gateway running.

**How it shows.** All three replicas are ready and publish, in a new epoch. The gateway stays unready and refuses publishes, and its viewers stay `cut_off`. Its log blames a config file that is right. It came back once both replicas had been added as voters again. With a backup from after the growth, it never leaves.

**Cause.** `Vetting.speaksForRegion` remembers three voters. The restored log has one, in another epoch, so each replica looks like a stray. Other regions believe such a home, because its mandate counts the replicas that hold its log. Gateways are given only the count of voters.

**Not built.** Gateways could be given the mandate's count. They would then also remember newcomers as voters, and refuse a home of one that restarts while its newcomers are down. So the holders need a field of their own.

**Test.** `StrayTest.butItFollowsARegionThatIsRestoredFromBeforeItGrew`, which is marked.
