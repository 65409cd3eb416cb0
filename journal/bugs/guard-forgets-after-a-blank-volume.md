# The rollback guard missed a snapshot from before a replica got a blank volume

**Found by** a model that was testing restores on real processes.

**How it showed.** Both followers of a home with one lane were refilled on blank volumes. All three data volumes then went back to earlier snapshots, and the system disks stayed. The home kept its epoch, and gave 24 cursors out twice.

**Cause.** A sound log may drop its tail, so the guard calls a shorter log behind only if its term or its distance in the write-ahead log is lower too. The distance began again on a blank volume, and replaced the guard's. The snapshot then had the same term, and the greater distance. A volume that had caught up from an older snapshot did the same.

**Fix.** On opening, the write-ahead log skips to a rotation beyond every reading of the guard. So the distance never falls on one machine, whatever its volume. No format changes.

**Options.** The guard could keep the greater of two distances. A sound new volume that dropped its tail would then look rolled back, and a snapshot from the old volume's last moment would still pass.

**Test.** The first two in `FaintEvidenceTest`.

**Cost.** None. A reading that 0.6.0 has already replaced stays lost.
