# A replica on a new machine kept a certificate for the lost one

**Found by** a model that was testing the operator's tools on real processes.

**How it showed.** After a lost home was replaced by the guide, clients that check host names failed their handshakes with every new machine. `lantern status` found no problem.

**Cause.** `init` kept any client pair of a replica, whatever it named.

**Fix.** `init` adds the replica's `client` host to a certificate that it issued, and keeps the key. A replica reports a certificate from `init` that lacks its host.

**Test.** `IssuedKeysTest` and `guides.test.ts`.

**Set aside.** Naming only the new host. That would break a replica that has yet to move, and one whose `client` was changed to `0.0.0.0`.

**Cost.** The certificate keeps the old host's name until the pair is deleted and renewed.
