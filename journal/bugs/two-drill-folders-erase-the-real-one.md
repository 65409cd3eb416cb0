# Two replicas on a drill's folders made the third erase the real history

**Found by** a model that was following the operator's guides on real processes.

**How it showed.** A restore drill ran on marked copies, on the region's own machines. At a later restart, two replicas of three were given the drill's folders. The third, on its own sound folder, dropped its log within seconds, and with it all 24 events since the drill. `lantern status` said "No problems".

**Cause.** A sound replica gave way to a later history once most of its voters held that on sound disks. The rule was meant for a replica that had missed a real restore. Its log and the others' look just the same in both cases.

**Fix.** Only a suspect replica gives way. A sound one keeps its log, votes for no rival, takes no clients, and names both cures in `lantern status`.

**Options.** It could still give way in a lane that has had no event since the histories parted. One folder would then hold lanes of two histories, and neither cure would work. It could also vote for the others without following them. After a reboot, that would let the drill's folders take publishes, and make the other regions drop their copies of the real history.

**Test.** `OutnumberedTest`. Two scenarios and the random seeds expected a block snapshot of another history to erase itself. They now require that it names itself a stray, and then empty it as the message advises.

**Cost.** A replica that returns on an unmarked block snapshot of a lost history now waits for an operator, and holds up a recovery until then. So does one that returns after `lantern vouch --accept-loss` with events that the others gave up. The wait of a recovery is an open bug, `stray-holds-up-a-recovery`, with a marked test in `RestoreTest`.

**What remains.** The two replicas on the drill's folders are a majority, so they take publishes until the operator stops them. Stopping them on one replica's word would let any one stray stop a region.
