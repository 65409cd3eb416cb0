# A page that slept through its project's move stayed `connecting`

**Found by** a model that was testing the manual's recipes on real processes.

**How it showed.** The page woke with a token for only the board's new name, and kept showing the old board.

**Cause.** Its subscription to the old name was refused, and the recipe learnt of a move only through that subscription.

**Fix.** The guide's recipe asks for the snapshot again after a refusal, and so finds the new name. Copies of the old recipe must be replaced.

**Test.** In `clients/test/outbox-known-bugs.test.ts`.

**Cost.** One request for the snapshot at each refusal.
