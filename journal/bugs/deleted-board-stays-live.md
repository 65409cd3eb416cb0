# A deleted board stayed on its pages

**Found by** a model testing the clients and the outbox. With snapshots from a standby 1.5 s behind, pages reloaded after a deletion, got the old board, and stayed `live` on it.

**Cause.** A deletion's reset took Lantern's next number. For a board with no edit in this generation that is under the fence, where a page cannot compare it with its snapshot's `seq`, and so starts after it.

**Fix.** The relay numbers a deletion as it does any other reset: above the generation, Lantern's head and the board's waiting rows. An old snapshot is then behind that reset, and the page loads again. The number is kept in the data of row 0, so all relays send the same one. No client changed.

**Test.** `outbox-deletions.test.ts`.

**Wrong guesses.** A row with that number as its `seq` would collide with the events of a board that is made again, and fail the application's edit. A number from the clock needs no look at Lantern's head, but with skewed clocks could lie above the next generation's fence. The page alone cannot mend it, since nothing in a snapshot says whether it is older than an unnumbered reset.

**Cost.** A deletion takes one or two more transactions, and always needs the token's `reset` grant. The pages of a deleted board now always stay `catching_up`, and go on asking for a snapshot, as they already did if it had been edited in this generation.
