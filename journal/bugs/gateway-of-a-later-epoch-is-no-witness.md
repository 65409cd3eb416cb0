# A gateway did not contradict an epoch that snapshots had brought back

**Found by** a model that was testing restores on real processes, as the second case of [another bug](late-gateway-is-no-witness.md).

**How it showed.** A home changed its epoch, and then went back to unmarked snapshots from before. Its gateway followed it back without a word, and old cursors skipped events.

**Cause.** A replica passed on only a position of its own epoch.

**Fix.** The gateway [keeps the position](gateway-forgets-its-evidence.md) at which it left the old epoch, and tells it when that epoch returns. One that knew only the later epoch says that it saw the home go from one to the other. That counts if it had heard the home work in the later one, and a recovery has kept the old one in between.

Without "in between", a gateway that had seen a rebuild under a slow clock would end the new epoch at its next power cut. Without "heard the home work", so would one that had started on a stray folder.

**Test.** `FaintEvidenceTest.aGatewayEndsAnEpochThatSnapshotsBroughtBack`, and the two after it.

**Cost.** A home that runs on blank volumes and then gets its own back is now reset by a gateway that saw both, as it already was by another region.
