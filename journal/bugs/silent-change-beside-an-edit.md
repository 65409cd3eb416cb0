# A change with no event hid behind an edit in its transaction

**Found by** a model testing the clients and the outbox. One transaction imported cards with no event and also moved a card. Pages got the move, and stayed `live` without the import.

**Cause.** The trigger compared each update with the board's final `seq`, so one event excused every update of that board in the transaction.

**Fix.** An update is excused only if it raises `seq` itself, to the number of a row in the outbox. The relay's own reset now fires the deferred triggers before it clears a board's rows. Otherwise an application's trigger that writes to the board again would ask for resets without end.

**Test.** `outbox-mistakes.test.ts`: "a change needs a reset unless it takes its board to the number of an event". It replaces a case that required no reset for an edit in several statements, which is this bug.

**Wrong guesses.** Allowing one change of content for each event would have spared edits that change the cards and `seq` in two statements. But an import followed by a move that changes nothing looks exactly the same.

**Cost.** An application that changes a board and its `seq` in separate statements now reloads its viewers on each edit, and so does a board that is inserted at 0 and then edited, once.
