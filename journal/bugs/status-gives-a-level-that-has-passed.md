# One old replica made `lantern status` give a level that had passed

**Found by** a model that was testing upgrades.

**How it showed.** After the level had risen, a replica of 0.5.0 on an empty folder made the command say "Feature level 1 of 2".

**Cause.** `UpgradeView` took the lowest level of all that answered, although the others refuse that replica.

**Fix.** A replica does not count if its release lacks a level that another has reached. The problems still name it for its version.

**Test.** `RisenLevelTest`.

**Cost.** None.
