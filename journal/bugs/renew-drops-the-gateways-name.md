# A renewal gave the gateways a certificate for `localhost`

**Found by** a model that was following the manual on real processes.

**How it showed.** After the client pairs were deleted and `init --renew` was run, clients that check the gateways' host failed their handshakes.

**Cause.** Only the deleted certificate held the hosts of `--gateway-host`, and `init` fell back to its default.

**Fix.** Every run notes the hosts in `DIR/gateway-hosts.txt`, from the option or from the certificate. If both the note and the pair are missing from a folder that exists, `init` asks for `--gateway-host` before it changes any folder.

**Test.** `IssuedKeysTest` and `guides.test.ts`.

**Cost.** In a `DIR` from 0.6.0, a renewal that deletes the pair before any run of this release needs `--gateway-host` once. `lantern status` cannot check a gateway's names, since no file lists them.
