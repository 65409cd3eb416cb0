# An event that was given up was stored after a later one

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** Packets to one replica were dropped for 8 s. Event 1 failed with `outcome_unknown`, event 2 was stored through another replica, and TCP then delivered the old request. The topic read 2, 1.

**Cause.** A failure freed its topic while an attempt could still arrive, and nothing let a replica see that a request was stale.

**Fix and cost.** Each request has a window in which it may arrive, and the failure waits until that is past. [The design](../requests-that-arrive-late.md) has the options and the cost.

**Tests.** `held-requests.test.ts` holds each publisher's request in front of a real replica. `publisher-doubt.test.ts` tries every delay with clocks that differ. `ArrivalWindowTest` and `BacklogTest#aTopicThatIsGivenUpStaysOutUntilNoAttemptCanLand` check the parts.
