# With two thin replicas in a home, nothing moved to the third

**Found by** a model that attacked the fix of [one-thin-host](one-thin-host.md).

**How it showed.** Two of Lisbon's three replicas could send 1 Mbit/s each of a feed of 7. Sydney was 42 s behind after 50 s.

**Cause.** Most flows queued, so the plan called the link full, and no replica was blamed. A puller also polled only two of the three. And replicas that were thin one after another were all avoided for 10 minutes, so the lane stayed on the last.

**Fix.** A full link delays all who share it. So a sender whose flow queues, while a neighbour's does not, is left whatever the plan says. A puller that falls behind and knows of no such neighbour polls one more, and forgives those that it left over 20 s ago.

**Cost.** One more poll for each lane that is falling behind. If every replica of a region is thin, a lane may go round them every 20 s.

**Test.** `ThinHostTest#orThroughTheOnlyOneThatIsNotThin` and `#orThroughOneThatWasThinBefore`.
