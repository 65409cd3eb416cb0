# A given-up event landed late on a replica whose clock was slow

**Found by** a model attacking the fixes to the clients.

**Cause.** A publisher set every [window](../requests-that-arrive-late.md) by the last clock that it was told. On a replica whose clock is over 2 s behind that one, the window is still open after the publisher has stopped waiting for it.

**First fix.** Both publishers kept a clock for each address, and a failure waited for the slowest that the address had shown, up to 60 s. But the held request may be the first to reach a slow server behind a load balancer. To that server it is the same as a prompt one from a publisher that has its time, so no publisher can mend this alone.

**Fix.** Each server process has a clock with a random name, which never steps back. A request gives a window for each clock that its publisher has met at that address, and any other server refuses it and says its own. So servers' clocks need not agree at all, and the wait for the slowest is gone. A reading is dropped after an hour, in which rates that differ by 0.05% use up the 2 s of slack.

The other way was for servers to agree on a time. It needs a new message on every link and a wait after each start, and was not built.

**Seen** with three replicas behind one address, one of them 12 s slow, and both publishers. Before, a held request that was the first to reach that one was stored after the next event. Now it gets a 400.

**Tests.** "nor at one that it has never met" and those after it in `publisher-doubt.test.ts`, `ArrivalWindowTest`, `ArrivalWindowsTest` and `PublisherTest#goesOnThroughServersThatItHasNotMet`.

**Cost.**

- A publisher sends one refused request to each server that it meets, and again each hour. Behind a round robin of 40 that nobody else uses, a new publisher's first event takes 41 round trips. At first each had the whole body, and a model attacking this saw a batch of 1 MB time out behind 16 servers at 2 Mbit/s. Now a body of over 4 kB is refused once, and the other servers are met by empty requests.
- The header grows by about 38 bytes for each server, up to 100. Behind an address with more, some requests always need several tries.

**Not covered.** A server whose machine stands still, with both its clocks, while a request is held keeps that window open for as long.
