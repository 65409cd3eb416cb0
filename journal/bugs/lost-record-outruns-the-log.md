# A lost record took a time that only another home had ordered

**Found by** the simulator's `settings` world, in seed 7420019.

**Cause.** A replica that has lost its record takes that of any other. Since each home commits its own times, another region's record may have a shorter `retention` that this home has yet to commit.

**Fix.** From another region it takes the times that the peer has heard from this home's log. A peer that has heard none is a guide only before its own log has settings.

**Test.** `LoggedSettingsTest.aLostRecordTakesNoTimeThatOnlyOtherHomesHaveOrdered`, with a mutant.

**Cost.** A record stays lost a little longer if every peer has only just started.
