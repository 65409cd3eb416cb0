# An `onEvent` that awaits lets checksums go unchecked (open)

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** Call `follow` with `checksumOf`, and a handler that applies its event and then awaits 300 ms. Write one outbox row that misdescribes its change, but has the right checksum. Then edit the board ten times a second, or make just one edit with `"checksum": null`.

**How it showed.** The page was `live` and wrong for all of the 30 s watched, with no error, in two runs of two each way.

**Cause.** `verify` in `follow.ts` leaves the check to the last event while any handler is unfinished. On a busy board one always is, and a last event with a null checksum checks nothing. The fix for [late handlers](late-handler-undoes-a-reload.md) did not end it. `useBoard` is not affected, since `apply` cannot await.

**Control.** With a handler that does not await, there is one `bad_checksum`, and the page mends itself.

**Fix.** None has been tried.

**Test.** Two marked ones in `follow-known-bugs.test.ts`.
