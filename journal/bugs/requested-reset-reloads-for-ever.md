# With no outbox, an operator's reset makes a quiet board's pages reload without end (open)

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** Publish one event. Open the manual's `openBoard`, with a backend that returns that receipt's `seq`, with or without its `cursor`. Run `lantern publish TOPIC --reset`, and open a second page.

**How it showed.** Each page loaded 15 or 16 times in the next minute, and stayed `catching_up` with no error, in two runs of two. By the code it lasts until the next edit.

**Cause.** The reset takes number 2, of which the backend has no receipt, so every snapshot says 1. `#readAfter` in `follow.ts` subscribes from there, and is reset again. Owners ended the same loop only for applications with an outbox.

**Control.** With no reset, each page loads once and is `live`.

**Fix.** None has been tried.

**Test.** A marked one in `follow-known-bugs.test.ts`.
