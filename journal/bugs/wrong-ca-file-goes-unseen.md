# A `ca` file that refused every peer was taken into use

**Found by** a model testing the operator's tools.

**How it showed.** With `>` for `>>`, replicas dropped the old authority. `status` stayed clean, and after the next broken connection no link could be made.

**Cause.** A failed check of the replica's own certificate against `ca` was only logged.

**Fix.** Such files replace no keys, and are a trouble that `status` and `LanternKeysNotLoaded` show. At a start there are no older keys, so they are used and reported: refusing would stop a lone replica whose peer certificate had run out.

**Cost.** A replica's `ca` must accept its own certificate, or new files are not taken up.

**Test.** `PeerAuthorityTest`, and `TlsTest#aNewFileOfAuthoritiesThatWouldRefuseEveryPeerLeavesTheOldInUse`.
