# A column that was dropped and made again left pages wrong

**Found by** a model that read the code against the documents of what it depends on. After `drop cards, add cards`, pages kept cards that the database no longer had.

**Cause.** That of [the swapped column](column-swap-stays-live.md), as are the fix and the cost. The name and type are the same here, so it is the column's number that tells.

**Test.** `outbox-migrations.test.ts`, its first case.
