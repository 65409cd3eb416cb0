# A gateway exited after its home went back to a block snapshot

**Found by** a model following up earlier testers' leads.

**How it showed.** A home of one was rolled back unseen. After one new subscription, the next event of a watched topic ended the gateway with a broken invariant.

**Cause.** The gateway's position was ahead of the log, and was moved back to its end without any check that the two were of one history. Events were passed over, and the gap was fatal.

**Fix.** A gap in a topic's slices makes the gateway ask for that head again, and viewers read what they lack. The unseen rollback itself is another bug.

**Test.** `RollbackTest#aGatewayThatIsAheadOfSuchAHomeGoesOn`.

**Cost.** One comparison for each event that a taker unpacks. The exit had also been what caught one mutant, which now has a test where no later event shows the gap.
