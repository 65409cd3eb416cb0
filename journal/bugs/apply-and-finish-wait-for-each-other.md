# Two commands each pointed to the other

**Found by** a model that was testing the upgrade's guide on real processes.

**How it showed.** Below feature level 3, a shorter `retention` was pending when a region died and left the file. `lantern config apply` said to run `lantern upgrade finish` first, and that failed for the dead region. No message gave the way out.

**Cause.** Below that level the command orders a file only if all that is pending is removals. It did not say that the other changes can be taken out for a while.

**Fix.** The command and the guide now say so. The refusal stays, since an order is for a whole file.

**Test.** None checks the message.

**Cost.** None.
