# A board that was made again just after its deletion lost its first edit from the feed

**Found by** a model that tested the outbox with a feed's reader. With no fault, 6 or 7 of 300 boards lost that edit.

**Cause.** A reset counted a missing board as locked, though nothing can hold off its return. It read the board's number as 0, and a later statement deleted every row above that.

**Fix.** A missing board takes a path of its own. One statement checks that it is still missing and deletes its rows, so it sees either the new board or none of that board's rows. The number to pass comes from the rows that it deleted. A board that has come back is left alone, and asks again.

**Test.** `outbox-resets.test.ts` holds the relay's statement, and makes the board again before and after it. The case "before" failed without the fix.

**Cost.** None.
