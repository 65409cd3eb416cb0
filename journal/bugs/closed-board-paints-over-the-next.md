# A closed board's snapshot was drawn over the next user's board

**Found by** a model that was testing the manual's recipes in Chromium. Ann signed out while her snapshot was on its way. It came after Bob's, and his page said `live` and showed her board.

**Cause.** The manual's `openBoard` drew after its `await`, and never looked at its signal. The library loaded again after a late `load`, but only for a board that was still open.

**Fix.** The recipe checks its signal, and so draws nothing. For copies of the old recipe, `Surface` knows the open boards of every client on the page. When a closed board's `load` returns, or its `onEvent` ends, each younger board that had no snapshot when that call began stops saying `live` and loads again.

**Not chosen.** Reloading every open board. A server that follows a thousand would reload them all whenever it closed a busy one.

**Tests.** `late-work.test.ts`, in `clients/test` for Chromium, and in `clients/typescript/test`.

**What the library cannot do.** It cannot stop the application's code from drawing. With the old recipe, Ann's board still shows until Bob's has loaded again, and stays if no board is open. Only the recipe's new line prevents that. A late `load` that throws is taken to have drawn nothing.

**The first fix had three faults,** which a model found when it tried to break it on real processes.

- It reloaded only the boards that were opened during the late call. A page that opens the next board before it closes the last stayed wrong.
- A handler that closed its own board before its first `await` never counted as late.
- Each late handler counted as a failed load, so 30 of them held the next board's edits back for up to 10 s. That one was new.

The second fix reloaded every younger board, and another model found two faults in that. A server with 200 boards made 2,500 loads to replace 20 of them. Loads whose turn had passed also queued up, and kept the next board waiting for up to 27 s. They are now skipped. The server now makes 44 loads, and its other boards stay `live`. That is still over the 40 that the script of that find allows, and 0.6.0 makes 20.

Each fault has a case in `late-work.test.ts`.

**Cost.** When a closed board's call ends late, each such board loads once more, even if it draws elsewhere.
