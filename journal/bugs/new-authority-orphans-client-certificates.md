# Replacing the authority by the guide shut out every client

**Found by** a model that was following the manual on real processes.

**How it showed.** Once the old authority was out of `ca.pem`, nginx answered 502 and `lantern publish --ca` failed. `lantern status` found no problem. The second step also failed as written, since `init` signed only as the first authority in the file.

**Cause.** The authority also signs the client port's certificates, and `init` kept any client pair that existed. No process compared that certificate with anything.

**Fix.** `init` signs as whichever authority in `ca.pem` has the key in `ca.key`. It signs a client certificate again, for the same key and names, if a former authority from `init` signed it. It knows that authority from `DIR/ca.pem` or the folder's copy. A process reports a certificate from `init` whose authority has left `peer_tls.ca`, and any that is not valid yet. The guide now gives the commands.

**Test.** `IssuedKeysTest`, and `guides.test.ts`, which runs the guide's own commands with a gateway, both proxies and a relay.

**Set aside.** Making a new pair. The manual promises that a second run keeps every key, and a kept key cannot be an operator's lost one.

**Cost.** A cluster with one authority from `init` for peers and another for clients has a standing line in `lantern status`. Its certificate is still used.
