# One failed read at a start erased a lane

**Found by** a model following up earlier testers' leads, which made single system calls fail.

**How it showed.** One `EIO` or `EMFILE` on `newer.heads` made a home of one drop a lane, with its events, numbers and epoch. Wrong ownership for one start did that to all three replicas of a home.

**Cause.** `Checkpoints.read` took every `IOException` for damage, and a trimmed log without heads is dropped. The same mistake was in four more places: `.idle` files on opening and while running, `.run` files on opening, and `Lane.doWithout`, which dropped a lane whose unapplied entry could not be read just then.

**Fix.** `ReadFailure` sorts failures once. Only a wrong checksum, a short file or a missing one is damage. Anything else refuses the start and names the file. A running replica tries again, and gives the lane up only [when others hold it](../stuck-lanes.md).

**Test.** `ReadErrorTest`, which also makes each read of a start in turn the first to fail, and two mutants.

**Cost.** A real bad sector in a file that opening reads now needs an operator, who moves that file away. Before, the replica mended it by itself. The simulator's operator does the same.
