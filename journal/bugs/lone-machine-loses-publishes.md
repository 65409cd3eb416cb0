# A machine that was formed alone acknowledged publishes that its region never got

It is what was left of [an earlier bug](stray-before-it-meets-a-neighbour.md).

**Found by** a model reading the fix for strays.

**How it showed.** An operator ran `lantern form` on one machine, with a config file that listed only that machine, while its region could not reach it. It acknowledged its own clients' publishes, even after a restart with the right file. They were lost when its region reached it.

**Cause.** It reads [the same bytes](../histories-that-look-alike.md) as a new region of one, and then as one that is about to grow. A sole voter stood after 1.5 s, though it had heard none of the neighbours in its file.

**Fix.** It stands only once it has heard one of them, or they are vouched gone.

**Cost.** A sound region of one that restarts while it grows or shrinks waits for a listed neighbour, or for a mended file. An earlier try was taken back for that reason. A wait that names its cure is better than a loss, and the guide now starts the newcomers first.

**What remains.** The machine still acknowledges while it runs on its own file, and if it reads the right one without a restart. Once its neighbours reach it, the roll call stops it.

**Test.** `FormationTest#aMachineThatIsFormedAloneAcknowledgesNothingThatItsRegionLacks`.
