# An outbox relay went on trusting only the old authority

**Found by** a model that was following the manual on real processes.

**How it showed.** After the authority was replaced and a replica restarted, the relay failed every handshake and published nothing until its own restart.

**Cause.** `--ca` was read once, as the HTTP client was built.

**Fix.** `TrustedFile` reads the file at each full handshake, and keeps the last good authorities if it is bad. That serves every command with `--ca`, so a long `tail` or `publish` too. The other key files were checked by reading: replicas and gateways follow theirs through `KeyFiles`, and a relay reads `--token-file` for each request.

**Test.** `IssuedKeysTest`, which also checks that a wrong host or authority is still refused, and `guides.test.ts`.

**Cost.** One small file is read for each full handshake.
