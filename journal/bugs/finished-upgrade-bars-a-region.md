# Finishing an upgrade barred a region that had been admitted during it

**Found by** a model that was testing the upgrade from 0.6.0 on real processes, in 3 runs of 3.

**Cause.** Replicas of 0.6.0 widen a list once every file has it, and this release waits for an order. A home that was upgraded first therefore had the narrower list in force. It committed that as its first settings, and no copy of its log then fed the region.

**Fix.** First settings wait for an order if they would bar a region that the file allows, and whose own record keeps the home. The records alone hold meanwhile, as they did before the level rose.

**Test.** `LoggedSettingsTest.norDoTheyBarARegionThatAnOlderReleaseHasAdmitted`, with a mutant.

**Cost.** That home has no settings in its log until `lantern config apply`. The widening shows as pending all that time.
