# A migration that swapped a column left pages wrong

**Found by** a model testing the clients and the outbox. It filled `cards_v2`, dropped `cards` and renamed the new column. Open pages kept the old values and said `live`.

**Cause.** Such statements fire no trigger and rewrite no file, and a table's version held nothing else.

**Fix.** The version also holds the number, name and type of each column of `boards`. It is computed by `lantern_tables`, in the database, so older relays get the new version as soon as a new relay has replaced that function, and they never replace it themselves.

**Test.** `outbox-migrations.test.ts`, its first two cases.

**Wrong guesses.** Watching the outbox's columns too would reload every page when a schema push drops `txid`.

**Cost.** Adding, dropping or renaming any column of `boards` starts a generation, so every page reloads, and each board's next edit is a reset. The upgrade starts one too.
