# A gateway that waited for DNS exited 143 on SIGTERM

**Found by** a model testing the gateway's wait for its own name.

**Cause.** The hook that drains a gateway and exits 0 was added only once it had started.

**Fix.** While it waits, another hook exits 0 at once. It is removed before the start, so that a start that fails keeps its exit code. A signal in the moments of the start itself still gives 143, as it does for a replica.

**Test.** `WaitingGatewayTest`, on a real process.
