# `lantern who` calls a gateway with a loopback `--admin` down

**Found by** a model that was testing [the fix for gateways of one name](status-misses-gateways-of-one-name.md), which caused it.

**How it showed.** On the gateway's own machine, `who` and `usage` left it out, and exited with 1. From another machine they never could ask it.

**Cause.** Such a gateway is now named by its machine's address, and the commands dial the name.

**Fix.** Such a gateway's name has both addresses, as in `127.0.0.1:9400(192.0.2.7)`. A command calls the first if the second is its own machine's. Elsewhere it says that the gateway cannot be asked, since that address would be another process's.

**Wrong guesses.** It seemed to need a new message, and two network namespaces for a test. The form `192.0.2.7@127.0.0.1:9400` was set aside: a command of 0.6.0 would take it for a URL, and call its own machine.

**The first fix did not work,** and had only been tried in a unit test. Another model showed that the gateway itself took its name for an address, and answered 500.

**Test.** `AdminTest.aLoopbackAdminPortIsAskedFromItsOwnMachineOnly`, and `GatewayNameTest`. Neither covers the gateway's side, which needs two network namespaces. That was rerun on real processes.

**Cost.** A longer name. A command of 0.6.0 cannot ask such a gateway.
