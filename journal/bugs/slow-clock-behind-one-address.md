# A given-up event landed late on a replica whose clock was slow (in part)

**Found by** a model attacking the fixes to the clients.

**Cause.** A publisher set every [window](../requests-that-arrive-late.md) by the last clock that it was told. On a replica whose clock is over 2 s behind that one, the window is still open after the publisher has stopped waiting for it.

**Fix.** Both publishers keep a clock for each address, and ask for it before they send there.

**Tests.** "does not land late at a second address" in `publisher-doubt.test.ts`, and `PublisherTest#asksEachAddressForItsOwnTime`.

**Cost.** One more round trip at the first use of each address.

**Still open.** A load balancer's address has several clocks behind it, and a publisher cannot know which will get a request that is held. The window would have to name the clock that it was set by, which is a change of protocol. The next test in that file is marked as expected to fail.
