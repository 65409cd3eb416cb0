# An image from when its region had one replica loses publishes (open)

**Found by** a model. Its test was marked in 1d7bdb98.

**How it shows.** A machine from an image of when its region had one replica acknowledges publishes while its region cannot reach it. Those events are lost.

**Why it is open.** [The same bytes can come from a sound history](../histories-that-look-alike.md), so the only cure is for an operator to confirm each reboot of a region of one. That was not built.

**Test.** Marked, in `FormationTest`.
