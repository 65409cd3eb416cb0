# A home of one dropped a lane because its file listed a replica that had never run

**Found by** a model that was looking for more places where "listed" is taken for "votes, and has a copy".

**How it showed.** Lisbon had one replica, and Sydney held all its events. The file gained `lisbon-2`, for a move. Before that had started, `lisbon-1` restarted without its oldest segment. It dropped the whole lane. The lane later formed again in a new epoch, and Sydney deleted its sound copy.

**Cause.** Two rules, in the disk and in the index, took a neighbour in the config file as proof that the lane could be copied again from there. The disk's rule was also fixed at the start of the process.

**Fix.** Both ask `OtherCopies`, which reads the voters from the lane's newest configuration each time. The only voter keeps the lane, and fetches the lost files like any hole.

That alone would have made another case worse. A newcomer that had copied the lane used to refill it, and now the voter would have given the events up without asking. So the search for lost files waits for neighbours as it does for other regions. The first version left a restored folder out of that search. A model that tested the fix copied a voter off its failing disk, less one segment, and the voter gave up events that its newcomer held. A restored folder now asks its neighbours too.

**Test.** `OnlyVoterTest`. Its first version failed with the fix too: Sydney had started with the later file, and so had never believed the home of one.

**Cost.** If no other replica has the lost files, the voter waits up to `max_hold` for a listed newcomer to start and say so. With a neighbour listed, a restored folder waits for silent regions too. Its log names the replicas that it waits for.

**Not changed.** A lane that is empty on every replica still starts again beside one that works, with no order and in a new epoch.
