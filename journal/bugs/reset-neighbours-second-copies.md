# A puller whose connections are reset is taken for dead

No subscriber gets an event twice.

**Found by** reading the design. It was listed with [late-neighbours-second-copies](late-neighbours-second-copies.md), whose fix does not reach it.

**How it showed.** In the simulator, the connections between a puller and its two neighbours were closed, with nothing else wrong. A piece crossed twice.

**Cause.** A closed connection is how a killed process is noticed at once. The standby takes the lane, and the puller is not among those that it waits for. It may be read as a replica that is cut off, which promise 4 excuses, but the judge asks for 300 ms of that.

**Fix.** A keeper dials a puller whose connection has closed (`HangUps`), and pulls only once that is refused or has gone unanswered for 50 ms. One that answers gets 2 s to connect again. A fixed wait of 300 ms would have been simpler, but every death would have paid it.

**Cost.** A killed puller's lane waits one more round trip inside the region.

**Test.** `LateNeighbourTest#norDoThoseWhoseConnectionsAreReset`.
