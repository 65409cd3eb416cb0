# A new board's first edit waited for the snapshots' standby

**Found by** a model attacking the outbox's fixes.

**How it showed.** Snapshots came from a standby 5 s behind, and pages were `live` on boards that did not exist yet. The first edit showed after 5.7 to 12 s and 4 to 6 loads a page. 343fa51 took under 0.3 s and no load.

**Cause.** Since the fix for [foreign publishes](known-foreign-publish.md), a page whose board is absent reloads until a snapshot has it. By the code, a cached or failing `load` holds it for as long as that lasts.

**Fix.** If its snapshots are a standby's, or a cache has given the same one twice, the page shows the events as they come. It says `catching_up`, and loads again every 5 s until a snapshot has the board, or [is too new to lack it](../snapshots-newer-than-their-topic.md). The script's edits then showed within 0.3 s.

**Wrong guess.** At first it showed them only after two loads had lacked the board. That took up to 2.6 s on a busy machine.

**Tests.** "a new board's first edit shows" in `outbox-strangers.test.ts` and `landmark.test.ts`.

**Cost.** Such a page shows a stranger's event too, until a snapshot disproves it, but never as `live`. A load that still lacks the board takes the edits away for a round trip. After a database's first new generation, a first edit is a reset, and waits for the standby as in 0.4.0.
