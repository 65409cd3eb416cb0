# `status` forgot a lost gateway when its replica restarted

**Found by** a model trying the console as a new user.

**How it showed.** A region's only gateway was killed, and then its replica was restarted. `status` said "No problems." while the region's boards were dead.

**Cause.** No config file lists gateways. Only the memory of the replica that a gateway had last used showed that it was missing.

**Fix.** The replica keeps its departed gateways in the file `gateways`, which it writes within a second of a change and when it stops.

**Not chosen.** Writing down the gateways that are attached would also show one that dies together with its replica. But a replica that came back after a long time would then call gateways lost that were retired meanwhile. `LanternGatewayOut` catches that case. This was [built later](status-misses-a-gateway-that-died-with-its-replica.md).

**Cost.** A thread, and one small file.

**Test.** `lost-gateway.test.ts`, on real processes. It printed "No problems." before the fix.
