# An `onEvent` that awaits lets checksums go unchecked

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** Call `follow` with `checksumOf`, and a handler that applies its event and then awaits 300 ms. Write one outbox row that misdescribes its change, but has the right checksum. Then edit the board ten times a second, or make just one edit with `"checksum": null`.

**How it showed.** The page was `live` and wrong for all of the 30 s watched, with no error, in two runs of two each way.

**Cause.** `verify` in `follow.ts` leaves the check to the last event while any handler is unfinished. On a busy board one always is, and a last event with a null checksum checks nothing. The fix for [late handlers](late-handler-undoes-a-reload.md) did not end it. `useBoard` is not affected, since `apply` cannot await.

**Control.** With a handler that does not await, there is one `bad_checksum`, and the page mends itself.

**Fix.** `delivery.ts` compares after every call of the handler, and again when the last running one ends. A match settles it, so a handler that applies its event before it awaits is never delayed. A difference may only mean that a handler has yet to apply its event. If it lasts for a second, or the next event has a null checksum, events are held back until the handlers have ended, and the comparison then decides.

**Not chosen.** Awaiting each handler. A 300 ms animation would then fall behind ten edits a second without end.

**Test.** `delivery.test.ts`. In the tester's two cases the page is now `live` and wrong for 1.2 s and 0.3 s, and then reloads.

**Cost.** A handler that awaits may have the board hashed twice for an event. One that applies its event after awaiting has events held for its own duration, about once a second on a busy board. After 2 s of that the page says `catching_up`, and past 8 MiB it reloads. A handler that has not applied its event within 11 s causes a reload.
