# A gateway that missed an order does not follow it while the file takes it back (open)

**Found by** a model that was checking a record of requests on real processes.

**How it showed.** A gateway was paused through an order that admitted its region to a home. The file was then put back, with no order. The replicas served the home, and the gateway answered `wrong_region`. Nothing was lost or leaked.

**Cause.** A gateway follows its replicas only where its own file agrees, and one whose file is in force asks them nothing.

**Why it is open.** No fix was written. Replicas would have to tell their gateways of each order, and a gateway would have to serve a home that its file bars, on the word of one replica that may be stale.

**Test.** `GatewayConfigTest.alsoOneThatItMissedAndThatTheFileHasSinceTakenBack`, marked.
