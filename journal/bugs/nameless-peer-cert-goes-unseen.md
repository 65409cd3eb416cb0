# A peer certificate that names no replica was taken up

**Found by** a model testing the operator's tools. 0.4.0 has it too.

**How it showed.** Three replicas' certificates were renewed with `openssl x509 -req`, which drops the subject alternative name by default. `lantern status` said "No problems.". After a cut of 15 s the replicas never linked again, and every publish got 503.

**Cause.** New keys were checked against the file of authorities, but not for the names that peers ask of them.

**Fix.** A replica asks of its own certificate what its peers will: that it names this replica. A gateway's must name a gateway or any replica. One that fails leaves the old keys in use, and shows in `lantern status`. At a start there are no old keys, so it is used, and shown.

**Test.** `OwnNameTest`.

**Cost.** A certificate that names only a replica's next host shows as a trouble until the replica restarts with the config that lists that host.
