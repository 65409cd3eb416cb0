# A notice that was fetched from the home, and then dropped, lets its token in

**Found by** the simulator, in seed 904115 of `revoking`. A replica that had just been restored let a revoked token publish to another home. The seed passes with a table of 1 MiB in place of its 200 bytes. It was not tried on real processes.

**Cause.** A thread whose copy is behind fetches the notices that it lacks, and takes that as proof that it lacks none. If its table drops one of those rows, it looks the key up in the copy, which does not have it yet. That takes more revocations than the table holds, at 112 bytes each, before the copy catches up. The region's own home must lack the revocation too. By reading, 0.6.0 fetched no notices, and refused such a token.

**Fix.** Fetched notices count as proof only while the table surely has every row that came after the first of them, or the copy has caught up.

**Test.** `FetchedNoticesTest`, and a mutant. Seed 904115 passes too.

**Cost.** Such a process gives revocable tokens `not_ready` for that home until its copy has caught up.
