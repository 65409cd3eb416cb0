# `lantern status` doubts a client certificate that works

**Found by** a model that was testing [the new check of certificates](new-authority-orphans-client-certificates.md), in one run.

**How it showed.** Only the peers' authority was replaced, with one from a second `lantern init`. Clients that trusted the first still connected, but the status said that they would refuse.

**Cause.** `ClientDoubts` takes `peer_tls.ca` for what clients trust.

**Why it is open.** A replica cannot know whom its clients trust, and the same files with clients on the new authority are an outage. No test can tell the two apart.
