# `lantern status` misses a killed gateway if another has the same `--admin`

**Found by** a model that was testing the operator's tools, on real processes.

**Steps.** Form a region of one replica. Start two gateways, each on its own network address, and both with `--admin 0.0.0.0:9400`. Run `lantern status`. Kill one gateway, wait 12 s, and run it again.

**How it showed.** The first run counted one gateway. The second said "No problems" and exited 0. That happened in both of two tries. No client got a wrong answer.

**Cause.** By the code, `GatewayServer` takes the text of `--admin` as the gateway's name. `GatewayView.of` and `Departures` merge by name, so the one that lives hides the dead one.

**Control.** With its own address in each `--admin`, two are counted, and the killed one is `lost`.

**Fix.** `GatewayName` replaces a host that every machine may share, such as `0.0.0.0` or `localhost`, with the address from which this machine reaches its replicas. A random name was set aside, since a gateway that restarts must be known again.

**Test.** `GatewayNameTest` and `status-gateways.test.ts`. Two processes on one machine cannot share `0.0.0.0:9400`, so there both have `--admin localhost:PORT`, and each resolves that name to another loopback address.

**Cost.** Such a gateway has a new name after the upgrade. Containers that all have one private address behind NAT still need a host of their own in `--admin`.
