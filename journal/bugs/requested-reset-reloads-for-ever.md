# With no outbox, an operator's reset makes a quiet board's pages reload without end (open)

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** Publish one event. Open the manual's `openBoard`, with a backend that returns that receipt's `seq`, with or without its `cursor`. Run `lantern publish TOPIC --reset`, and open a second page.

**How it showed.** Each page loaded 15 or 16 times in the next minute, and stayed `catching_up` with no error, in two runs of two. By the code it lasts until the next edit.

**Cause.** The reset takes number 2, of which the backend has no receipt, so every snapshot says 1. `#readAfter` in `follow.ts` subscribes from there, and is reset again. Owners ended the same loop only for applications with an outbox.

**Control.** With no reset, each page loads once and is `live`.

**Why the client cannot fix it.** A backend may send the reset itself, after a large change, while a cache or a standby still serves the snapshot from before. The page then gets the very same frames and snapshots, and there the board is wrong. The two tests in `follow-known-bugs.test.ts` play the same first minute, and demand opposite states. So believing the snapshot, at once or after a wait, would trade a right page that says `catching_up` for a wrong one that says `live`.

A fix needs a reset that says that no backend counts it, which is a new kind of entry in the log. That was not built. Nor can the command stand in for it: a backend may run the same command, and an ordinary event in its place would take the same number.

**Test.** A marked one in `follow-known-bugs.test.ts`.
