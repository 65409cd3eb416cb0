**Cause.** [The judge](../judging-settings.md). In 960029 and 960116, a replica with no record borrowed a neighbour's uncommitted 11 minutes, and then took the log's 10. In 960056, an order cut 12 minutes to 10, and a late file kept 11. No time fell below its log's.

**Tests.** In `LoggedSettingsTest`, `soDoesOneThatAnEmptyFolderBorrowsFromANeighbour` and `anOrderShortensATimeOnlyAsFarAsALateFileAgrees`.
