# An entry of an unknown kind passed for damage

**Found by** reading the code. No release has written such an entry, so no data was lost to it.

**Cause.** `Entry.read` gave the same empty answer for a bad checksum and for a sound entry of a kind that it did not know. On 0.5.0, a folder with such an entry at the end of a segment opened with no refusal, as if that entry had been torn. A batch of a later version did stop the thread that applies it, but a rebuilt replay index took it for an entry with no events.

**Fix.** Only the checksum decides whether an entry is sound. Asking for an unknown kind, or parsing a later batch version, throws `NewerFormat`. The folder is then refused untouched, or the process stops. The [feature level](../feature-level.md) should keep either from ever happening.

**Also considered.** Throwing in `Entry.read` itself. Recovery probes damaged stretches with that method, so bytes inside some event could then have kept a replica from starting.

**Test.** `NewerEntryTest`, which fails on 0.5.0, and `BatchTest#aLaterVersionIsNotTakenForAMalformedBatch`.
