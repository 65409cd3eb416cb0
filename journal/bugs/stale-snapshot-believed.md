# A cached snapshot of a lost history is believed (in part)

**Found by** a model attacking the fixes to the clients. It is what [an earlier fix](follow-ignores-other-epochs-cursor.md) left, for backends with no outbox.

**How it showed.** A home lost its disk with a topic at 3, and got three new events. A cache still served `{seq: 3, cursor: 'old-3'}`. An open page loaded that, and stayed `live` and wrong after the cache had expired.

**Cause.** A snapshot of another epoch was doubted only if it was behind the topic, since a quiet board keeps its old cursor.

**Fix.** A page that has seen an event of this epoch, or the topic move on from a reset, knows that the board is not quiet. It loads until the snapshot's cursor is of this epoch. On real processes it said `catching_up` while the cache lasted, and was then `live` and right.

**Tests.** "but not once the page has seen an event of this epoch" in `follow.test.ts`. An earlier test there required `live` for a backend that keeps its highest receipt in place of its last. Its answers are those of a stale cache, so it now requires that only of a number with no cursor.

**Cost.** After a lost history, such a backend's open pages say `catching_up` and keep loading until the topic passes that number.

## Still open

A page that opens or reconnects after the new events believes the snapshot, and so does any page if there is no `cursor`. The last test in `follow.test.ts` is marked for that.

**Why no client can fix it.** The topic is at 5 in a new epoch, and `load` returns `{seq: 5, cursor: 'old-5'}`. In one application nobody has edited since, and that is the board. In another the topic went back to 0 and has had five new edits, and a cache hides them. Both give a new page the same answers for as long as the cache lasts, and the first gives them until its next edit. To doubt the second is to keep the first from `live`.

A replica could say whether a topic's last event is of this epoch. That would settle it for a snapshot with a `cursor`, and was not built or tried. The index keeps only a number for each topic, so it needs a new format on disk, and new fields for gateways and clients. With no `cursor`, a stale `{seq: 5}` is the very answer that a fresh one is, and no fix is possible. The outbox's `generation` does tell the two apart.
