# A home of one called lost events expired, while another region had them

**Found by** a model testing restores and changes of epoch, from a limit that the manual admitted.

**How it showed.** A home of one replica lost each lane's oldest segment. It answered 24 of 24 young cursors with `expired`, while the other region served them.

**Cause.** A log simply started at its oldest file. A larger home notices that and copies the lane from a neighbour. A home of one has none, and chose to keep the rest.

**Fix.** The write-ahead log knows where the log started. Opening puts an empty segment there, which makes the loss a hole like any other, and the other region fills it. The index does not wait for the keys in that stretch: if the other region had trimmed part of it, that wait would end in dropping the lane.

A cluster of one, and a restored folder, still count the lost events as expired. Nobody can supply them there, so a reset is the only answer, and only its reason could be truer.

**Test.** `RollbackTest#aHomeOfOneFetchesItsOldestEventsBackFromAnotherRegion`.

**Cost.** While no other region is in reach, cursors in the lost stretch wait in place of being reset. If the last checkpoint is older than the loss, publishing to that lane waits too, where it used to go on in a new epoch without its events.
