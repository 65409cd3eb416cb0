# A page that held the proof of a rollback skipped an event first

**Found by** the model that wrote seals.

**How it showed.** A page returned to a home that had gone back. It was sent the event after its cursor and said `live`, and was reset only a second or two later.

**Cause.** Its subscriptions did not wait for its seal.

**Fix.** [They wait](../../design/seals.md#while-a-pages-seal-waits), and the page is not `live` meanwhile. A desk asks sooner while seals wait, from an allowance that at most doubles its questions.

The simulator's tests then passed, and the one on real processes still failed. Its page, which could open no WebSocket, had fallen back to event streams, and those showed no seal. They now do, in the URL, unless that would pass 7,800 characters. A page's streams may reach different replicas, so a stream's new seal replaces only the one that it showed.

A model that tested the fix on real processes found two faults in it. A waiting request held up those behind it, so a far home's slow link delayed the local home's topics. Such requests are now set aside. And a page that stayed on a gateway still skipped an event, since the gateway took new heads while its own evidence was on its way. It now keeps its old heads for up to 2 s. That also delays a gateway whose position has merely expired, if there has been an election since.

A page's two waits have an end, of 5 s and 10 s. A home with no key gives no verdict, and neither does one whose events arrive while no publish can reach it. A region that is cut off serves at once, as it must. In those cases a witness can still be sent an event before its reset. That is open, with a marked test in `AwaitedVerdictTest`. No fix exists for the cut: a sound seal from another region can be just as far ahead of the cut-off copy, and its page must be served.

A gateway's viewer could skip too, if the verdict took over 2 s. A replica now tells its gateway when it has another entry at the gateway's position. That proves two histories, so the gateway keeps its old heads until it has heard the home work after those 2 s (`FaintEvidenceTest.evenIfNoVerdictCanBeHadForTenSeconds`). A position that has expired proves nothing, and still gets only the 2 s.

**Test.** `AwaitedVerdictTest`, and the last test of `clients/test/seals.test.ts` on real processes.

**Cost.** A page that comes to a process which has not seen its seal, as just after that process has started, waits for the verdict. Sessions look twice a second, so that takes at least until the next look. A process that has held the seal's entries answers at once, as before.
