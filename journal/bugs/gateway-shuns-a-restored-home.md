# A gateway refused a home that was restored from before it grew

**Found by** a model that was following the operator's guides on real processes.

**How it showed.** A home that had grown from one voter to three was restored from an early backup. All three replicas worked, and a gateway that had stayed up remained unready.

**Cause.** The gateway remembered three voters, and took a log with one for a stray's. Other regions already counted the replicas that hold such a log, but gateways were told only how many vote.

**Fix.** A replica's status gives both numbers. The holders count towards passing, and the gateway remembers only the voters, since holders may leave with no change to the log.

**Test.** `StrayTest.butItFollowsARegionThatIsRestoredFromBeforeItGrew`.

**Cost.** One byte in each status, which 0.6.0 skips.
