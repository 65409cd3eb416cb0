# `vouch` could not name a voter that had left the config file

**Found by** a model testing the operator's tools.

**How it showed.** A dead voter was taken out of the file before it was removed, and the others rebooted. They advised `lantern vouch`, which said that the config had no such replica.

**Cause.** The command looked for the replica's region only in the file.

**Fix.** It asks the replicas where that id votes, as `members remove` does.

**Test.** `clients/test/vouch.test.ts`.

**Cost.** None.
