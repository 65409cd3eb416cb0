# A lost record took a time that only another home had ordered

**Found by** the simulator's `settings` world, in seed 7420019.

**Cause.** A replica that has lost its record takes that of any other. Since each home commits its own times, another region's record may have a shorter `retention` that this home has yet to commit.

**Fix.** From another region it takes the times that the peer has heard from this home's log. A peer that has heard none is a guide only before its own log has settings.

**Test.** `LoggedSettingsTest.aLostRecordTakesNoTimeThatOnlyOtherHomesHaveOrdered`, with a mutant.

**Cost.** A record stays lost a little longer if every peer has only just started.

## The same for an empty folder

In seeds 7420015 and 7420029, a replica on an empty folder read its own home's log before any neighbour had answered. Its record then counted as known, though it had the other homes' lists from a file that was still pending. It no longer took a neighbour's record, and could have guided others. Senders still went by the logs.

It now stays assumed until a neighbour has answered, or it has heard every log. `anEmptyFolderThatHearsItsLogFirstStillTakesANeighboursLists` shows that. A first guess was that the judge asked too much of an emptied machine.
