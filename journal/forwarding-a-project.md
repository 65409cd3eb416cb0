# Moving a project with no lost edit

**Problem.** A topic's name holds its home, so a project that moves gets new names. Without the outbox, the guide said to switch the backends and reset the old topics. Every page then reloaded, a backend that had not yet switched stored edits that nobody read, and a retry that crossed the switch was stored in both homes.

**Chosen: a record and an owner, with no server code.** The old topic's last event names the new topic and a cursor. Publishing it with a `writer` gives the topic an owner, which refuses all later edits. [The guide](../docs/guides/move-a-project.md#without-the-outbox) has the code, and `forwarding.test.ts` runs it on 12 boards while a replica of the old home is killed.

| Option | Outcome |
|---|---|
| Keep the names, and move the project inside the server | Not built. A name decides the home and the lane throughout the server |
| Publishers look the new name up after a 403 | Publishes are refused until the name is recorded, and a publisher in doubt must remember to ask the old topic first |
| **Publishers get both names beforehand, and always try the old one first** | No refusal reaches the application, and the rule for doubt is the only path. Each edit costs a second request until the old name is taken away |

**A wrong guess.** The first `publishEdit` went on to the new name only after `forbidden`. The test failed at once: a `Publisher` fails the events that are queued behind a refused one with `aborted`. An event whose earlier attempt went unanswered ends as `outcome_unknown`, with the refusal as its cause. Neither says whether the old topic has that key, so both now ask the old topic again.

**Not tested:** a page that misses the record and starts from a snapshot, which is the application's code; and the `outcome_unknown` branch, unless the kill happens to hit it.
