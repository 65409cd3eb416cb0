# The small side of a split region is not fed (as promised)

**Found by** a model that read the documents for promises with exceptions.

**How it shows.** One replica of three is cut off from its neighbours, but reaches the home. It gets no events until the split heals.

**Why it stays.** [The promises](../../docs/promises.md) of 0.4.0 say so: one side of a split is fed, and the other reports `cut_off` and catches up on healing. Feeding both sides would bring every event into the region twice. `PullerTest#ofASplitRegionOnlyTheMajorityIsFed` requires the opposite of what the marked test did, so no build could pass both.

**Test.** The marked test demanded more than is promised. `OddPathsTest#theSmallSideOfASplitRegionSaysThatItIsCutOffAndCatchesUpOnHealing` replaces it, in the same scene. The majority's viewer gets the event, the lone replica reports `cut_off`, its viewer gets the event after healing, and nothing crosses twice.
