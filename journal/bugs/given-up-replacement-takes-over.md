# A replacement that was given up took publishes

**Found by** a tester, which is a model, on real processes.

**How it showed.** A replacement was formed out of another region's reach, and given up when the real home returned. It later reached that region. During a rolling restart of the real home, 16 to 36 of 160 acknowledged publishes were lost, and 112 after an outage of 10 s. If the real home had itself been formed with `--accept-loss`, the replacement was refused, but acknowledged 15 of 15 publishes of its own clients.

**Cause.** Only a home that had an heir shunned others, and a home that was formed plainly had none. A later order was never told of an heir that had replaced nothing.

**Fix.** [A stated life](../a-stated-life.md), which also has the costs. A raised life does not form until another region's file lists its machines, and other regions refuse it until then.

**Test.** `NewLifeTest.machinesThatOnlyTheirOwnFileListsTakeNoPublishAndFenceNobody`, and `aReplacementThatWasGivenUpAcknowledgesNothing`.
