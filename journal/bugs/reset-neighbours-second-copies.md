# A puller whose connections are reset is taken for dead (open)

No subscriber gets an event twice.

**Found by** reading the design. It was listed with [late-neighbours-second-copies](late-neighbours-second-copies.md), whose fix does not reach it.

**How it showed.** In the simulator, the connections between a puller and its two neighbours were closed, with nothing else wrong. A piece crossed twice.

**Cause.** A closed connection is how a killed process is noticed at once. The standby takes the lane, and the puller is not among those that it waits for. It may be read as a replica that is cut off, which promise 4 excuses, but the judge asks for 300 ms of that.

**Not tried.** The standby could dial the puller before it takes over. A refusal would show a death within a round trip.

**Test.** `LateNeighbourTest#norDoThoseWhoseConnectionsAreReset`, marked.
