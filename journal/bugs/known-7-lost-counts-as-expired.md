# A home of one called lost events expired, while another region had them

**Found by** a model testing restores and changes of epoch, from a limit that the manual admitted.

**How it showed.** A home of one replica lost each lane's oldest segment. It answered 24 of 24 young cursors with `expired`, while the other region served them.

**Cause.** A log simply started at its oldest file. A larger home notices that and copies the lane from a neighbour. A home of one has none, and chose to keep the rest.

**Tried, and taken back.** The write-ahead log knows where the log started. Opening put an empty segment there, which made the loss a hole like any other, and the other region filled it. That passed the test and the first case.

A model testing that change then stopped the other region before the events were published. Nobody had the entries, and the home never became ready, where it had been back in a second. That is worse than an early reset, so the change was reverted.

**What a fix needs.** A way back to today's answer once every region has been asked and lacks the entries: move the log's start past the hole while it runs, and let the index go on from there. In a cluster of one the events are gone, and only the reason could be truer.

**Test.** `RollbackTest#aHomeOfOneFetchesItsOldestEventsBackFromAnotherRegion`, marked as a known bug.
