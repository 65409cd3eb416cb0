# Renaming an enum's value left pages wrong

**Found by** a model attacking [the fix for swapped columns](column-swap-stays-live.md). After `alter type … rename value`, a column of `boards` read differently, and open pages stayed `live` with the old value.

**Cause.** It changes neither the rows nor the table's columns.

**Fix.** The version also holds the labels of each column's enum, or of the enum that it is an array or a domain of.

**Test.** `outbox-migrations.test.ts`: "a generation starts when a value of an enum is renamed".

**Cost.** Adding a value starts a generation too. Types that are nested deeper were [added later](composite-rename-stays-live.md).
