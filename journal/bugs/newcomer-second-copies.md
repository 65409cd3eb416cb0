# A new replica pulled lanes that its neighbours were pulling

No subscriber got an event twice.

**Found by** `scripts/simulate` with `configs`, in 3 of 40 seeds.

**Cause.** A replica refuses a caller that its config file lacks. A new replica that started before its neighbours had the new file took them for dead, and after 2 s it took their lanes. So did a removed replica that came back with its old folder.

**Fix.** For its first 15 s, a replica that does not vote takes no free lane, unless it hears every neighbour or a keeper that votes. A file is taken up within 10 s.

**Wrong guess.** That an empty lane marks a newcomer. The returning replica had a full one.

**Cost.** A replica on an empty folder whose neighbours are all dead is fed after 15 s, and not 2.

**Left.** If neighbours lack the new file for longer than that, the newcomer pulls beside them.

**Test.** `NewcomerPullTest`.
