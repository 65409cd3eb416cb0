# The manual's triggers did nothing in a second schema

**Found by** a model attacking the fixes to the outbox. The manual's SQL was run as printed, beside another outbox in `public`. A deleted board and one that changed with no event stayed `live` and wrong.

**Cause.** The printed functions pin their search path to `public`. Their new check of which table fired them then named the other outbox's, so they returned at once. The relay judged them by their text alone.

**Fix.** The relay works out where each function's path leads. If that is not to its own two tables, it replaces the function, or says what the owner must run, and sends no heartbeat meanwhile. Any change to a function starts a generation, so pages reload for whatever went unseen.

**Wrong guess.** With only the path in the tables' version, a function that was altered and then mended looked untouched.

**Test.** "mends the docs' functions if they were made in another schema than they name" in `outbox-migrations.test.ts`.

**Cost.** One more query of the catalogue in each check. A migration that makes the functions again reloads every page.
