# `lantern who` calls a gateway with a loopback `--admin` down

**Found by** a model that was testing [the fix for gateways of one name](status-misses-gateways-of-one-name.md), which caused it.

**How it showed.** On the gateway's own machine, `who` and `usage` left it out, and exited with 1. From another machine they never could ask it.

**Cause.** Such a gateway is now named by its machine's address, and the commands dial the name.

**Why it is open.** The name and the address must travel apart, which changes a message. Taking the fix back would hide dead gateways again, which is worse. It has no test, since it needs two network namespaces.
