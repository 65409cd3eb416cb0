# Outside Node, the guide's `publishEdit` never got past a move

**Found by** a model testing the clients.

**How it showed.** On Bun and in Chromium, an edit to a board that had moved was tried on the old topic every 14 s, for ever.

**Cause.** Where `fetch` may send twice, an owner's refusal ends in `outcome_unknown`. The sample took that to mean that it must ask the same topic again.

**Fix.** The sample goes on to the new name if the error's `cause` is the owner's refusal. Keys are looked up first, and `moved` owns the topic for good, so that is certain there. The library gives such a cause a `head` only for the event that was refused, since one behind it may be a duplicate. Later edits name a `seq`, which spares them the wait for late copies.

**Option passed over.** Calling an owner's refusal certain in the library. An owner can be removed while a hidden copy is on its way, and a failed event would then be stored.

**Test.** The second of `forwarding.test.ts`.

**Cost.** Outside Node, each process's first edit of a moved board waits 14 s.
