# Any database login could run SQL as the outbox's owner

**Found by** a model that read the code against the documents of what it depends on. A role with no grants put `board_changed` on a temporary table, gave that table a cast to text, and so read and overwrote the boards.

**Cause.** The three trigger functions are `security definer`, PostgreSQL lets everyone execute a new function, and they never asked which table had fired them.

**Fix.** Each returns at once unless it was fired by its own table, or by a partition or child of it. `execute` is taken from `public` and given to the table's owner. A relay replaces any of the three that lacks the check. If it does not own one, it exits and prints the statements for the owner. The manual's listing has both changes.

**Test.** `outbox-rights.test.ts`.

**Wrong guesses.** Revoking `execute` is not enough for a database that is already set up: the right is checked only when a trigger is made, so one made before the upgrade would go on working. `pg_partition_root` is shorter than the walk up `pg_inherits`, but knows nothing of inherited tables, which the relay supports. A shared helper for the check could have another owner than its callers, and so open the same kind of hole.

**Cost.** One small catalogue query for each changed board. A relay that does not own the functions stops until their owner has run its statements.
