# A given-up event landed late on a replica whose clock was slow (in part)

**Found by** a model attacking the fixes to the clients.

**Cause.** A publisher set every [window](../requests-that-arrive-late.md) by the last clock that it was told. On a replica whose clock is over 2 s behind that one, the window is still open after the publisher has stopped waiting for it.

**Fix.** Both publishers keep a clock for each address, and ask for it before they send there. A load balancer's address has several clocks behind it. A slow one refuses a prompt request and says its time, so they also keep the slowest that an address has shown, and a failure waits for that one.

**Tests.** "does not land late at a second address" and the next in `publisher-doubt.test.ts`, `PublisherTest#asksEachAddressForItsOwnTime` and `ArrivalWindowsTest`.

**Cost.** One more round trip at the first use of each address. Once an address's clock has differed, or stepped forward, that publisher's failures in doubt come up to 60 s later.

## Still open

The held request may be the first to reach the slow server, or that may be over 60 s behind. A test in that file is marked as expected to fail. No publisher can mend it alone: to that server, the late request is the same as a prompt one from a publisher that has its time. Two changes of protocol would, and neither was built:

| Change | Price |
|---|---|
| A window lists the servers whose clocks it was checked against, and others refuse it | Behind a round robin of 40, a new publisher's first event takes 41 round trips |
| Servers agree on a time for windows | A new message on every link, and a wait for it after each start. Links carry only monotonic times, which cannot be passed on to a third process |
