# Replay pages escaped their budget while a port's thread was busy

**Found by** a model testing the port under stress. 1,500 viewers opened large documents just as a crowd's tokens expired, and a replica with 256 MiB ran out of heap.

**Cause.** A page counted only once the port's thread took it from its inbox. While that thread was closing the crowd, the budget looked free, and the replay threads filled every page that had been asked for.

**Fix.** A page counts from the moment that its source hands it over, on the source's own thread. That holds for a gateway's pages too.

The threads for lone reads had the same mistake on a smaller scale. They looked at the budget as a read came, and not as its page was filled, so 256 pages could pass it. Such a read now joins the crowd.

**Tests.** `TurnsTest.aPageCountsWhileItWaitsForAThreadThatIsAway`, and `CrowdTest.readsThatCameAloneWaitTooIfTheBudgetIsSpentBeforeTheirTurn`.

**Cost.** Two more atomic additions for each page and source. Reads pause sooner behind a busy port. Neither was timed.
