# A home of one called lost events expired, while another region had them

**Found by** a model testing restores and changes of epoch, from a limit that the manual admitted.

**How it showed.** A home of one replica lost each lane's oldest segment. It answered 24 of 24 young cursors with `expired`, while the other region served them.

**Cause.** A log simply started at its oldest file. A larger home notices that and copies the lane from a neighbour. A home of one has none, and chose to keep the rest.

**Fix.** The write-ahead log knows where the log started. Opening puts an empty segment there, which makes the loss a hole, and another region fills it. After 10 s with no progress the home gives the start up, and ends as it did before: it keeps the rest if a checkpoint is past the hole, and otherwise starts a new epoch. [That limit and the `.lost` file have since gone.](lone-home-gives-up-early.md)

**Wrong guesses.**

- The first attempt had no limit, and was taken back: if nobody had the entries, the home never became ready.
- The hole's end cannot be read from the files once part of it is filled. A restart then left the home waiting for ever, so a `.lost` file notes it.
- Stored runs also raise the topics' numbers past the hole, but a restart does not accept them alone. Going on from them lost the lane at the next start, with events acknowledged since. Only a checkpoint counts.

**Cost.** If no region in reach has the entries, the lane is back after about 10 s, not one. In a cluster of one, or a restored folder, the events are gone, and their reason is still `expired`.

**Test.** `RollbackTest#aHomeOfOneFetchesItsOldestEventsBackFromAnotherRegion` and `LostStartTest`. In 24 cases of the latter's kind, the epoch was kept wherever it had been before, and in two more.
