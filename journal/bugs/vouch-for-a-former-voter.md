# Vouching for a removed voter needed `--accept-loss`

**Found by** a model attacking [the rule for a missed addition](vouch-after-missed-add.md), which caused it.

**How it showed.** A region shrank from three to two, and one of the two lost its disk while the third was still in the config file. `vouch` refused to go on without the third, and with `--accept-loss` the epoch changed. 0.4.0 kept it.

**Cause.** Any lost replica that was no voter counted as one whose addition the survivor might have missed.

**Fix.** The configuration remembers the voters that were removed and are still in the file. One of those is added again only once most of the present voters hold that entry, as for a removal. No half of them can then miss it, so it need not count.

**Wrong guesses.** Leaving removed voters out of the count is not enough, since one can be added again unseen. Asking most of the present voters for every addition would be one rule, but a log of 0.4.0 may already have missed one, so the count would have had to stay.

**Cost.** If one of two voters dies just as a removed one is added again, publishing waits until it is started, on an empty folder if need be. A removal that 0.4.0 made is not remembered, and behaves as before.

**Test.** `MissedChangeTest#vouchingForARemovedVoterLosesNothing` and `#sinceHalfOfTheVotersCannotMissItsReturn`. That class's first test made its newcomer by a removal. It now forms the region without it, and asserts the same. `#norIfTheNewVoterHadBeenRemovedBefore` keeps the return of a removed voter, from 3 to 4.
