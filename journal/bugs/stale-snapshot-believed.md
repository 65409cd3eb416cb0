# A cached snapshot of a lost history is believed (open)

**Found by** a model attacking the fixes to the clients. It is what [an earlier fix](follow-ignores-other-epochs-cursor.md) left, for backends with no outbox.

**Why no client can fix it.** A home is restored, and its topic is at 5 in a new epoch. `load` returns `{seq: 5, cursor: 'old-5'}`. In one application nobody has edited since, and that is the board. In another the topic went back to 0 and has had five new edits, and a cache hides them. Both give the client the same answers for as long as the cache lasts, and the first gives them until its next edit. To doubt the second is to keep the first from `live`.

A replica could say at which number each topic entered its epoch. That is a number for every topic on disk, and a new field in the protocol. It would not help a snapshot with no `cursor`. The outbox's `generation` does tell the two apart.

**Test.** The last in `follow.test.ts`, marked as expected to fail. The one before it is the first application.
