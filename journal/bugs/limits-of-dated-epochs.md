# Three faults around dated epochs

**Found by** a model attacking [dated epochs](../dated-epochs.md), on real processes. None loses an event. The first [cannot be fixed](going-back-resets-new-epochs.md). [The second](gateway-stays-with-stale-replica.md) and [the third](vouch-for-a-former-voter.md) are fixed.

| Script | How it showed | Cause |
|---|---|---|
| `rollback-resets-everyone` | Going back to 0.4.0, or one gateway of it, reset 24 of 24 cursors of an epoch that this release had drawn | Only new processes mix the topic into the epoch's name |
| `gateway-stays-with-stale-replica` | With the home away, a stale replica and its gateway stayed in a dead epoch beside two neighbours in the live one | Dates are compared only by a replica that the gateway turns to, and nothing makes it turn |
| `vouch-for-a-former-voter` | After a shrink from three to two and a replaced disk, vouching for the removed replica needed `--accept-loss`, and changed the epoch | Any gone replica counts as one that may have been added unseen |
