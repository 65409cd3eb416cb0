# A replica of a region that grows into columns refuses its neighbours

**Found by** a model testing [the fix for gateways](gateway-takes-lone-replica.md), whose regression it was. A region of 3 was given a file that lists 16. The first replica to restart was ready, but answered `not_ready` for the other column's topics.

**Cause.** It judged its neighbours as a gateway would, and they all still listed 3.

**Fix.** A replica does not vet its neighbours. It takes only other homes' lanes from them and publishes through none, so one that runs apart can cost it no event.

**Test.** `VettingTest`, and the finder's steps on real processes.

**Cost.** None.
