# Seals missed snapshots that were over three epochs old

**Found by** the model that wrote seals, which listed it in the manual.

**Cause.** A seal named three earlier epochs for each of up to eight lanes, and had no room for more.

**Fix.** One lane now speaks for all, so only the first names earlier epochs, and it names 12. That waits for level 3, since a leader of 0.6.0 ends only its own lane's epoch. A client that was there also [carries its older seals](seal-misses-a-second-restore.md). Event streams, which had no seals, [now carry them](witness-skips-before-its-verdict.md).

**Test.** `FaintEvidenceTest.orThatAreFourEpochsOld`, and the one after it.

**Cost.** None. Seals that name earlier epochs got shorter.

## What is left

| Case | Why |
|---|---|
| The snapshot is later than the seal | The seal is true of the restored history. A client of a home that only lost power holds the same bytes |
| The snapshot lacks the seal's key: it is from before a rebuild, or from before there were seals, and the client has no older seal | All that the restored home could check, a forger could make. A key outside the folder would do, but clusters need have no secret that gateways lack |
| Over 12 epochs | A seal has a limit |

`FaintEvidenceTest.orOnlyAfterARebuild` shows the second, and is marked.
