# A region named `origin-…` had its logs deleted every 10 s

**Found by** a model testing the operator's tools.

**How it showed.** With no fault, a home named `origin-eu` could not replay events that it had acknowledged. After a clean restart it was empty, in a new epoch.

**Cause.** Segments are named after their home, and lie beside the folder's stamp, `origin-BIRTH-INODE`. Renewing the stamp deleted every other file with that prefix.

**Fix.** A stamp's name has no dot, and each segment's has. No other file in the folder is matched by a prefix: the rest are matched whole, or lie in a folder of their own lane.

**Test.** `OriginTest`.

**Cost.** None. Segments that an earlier build deleted are not brought back.
