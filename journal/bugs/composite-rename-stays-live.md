# Renaming part of a composite type left pages wrong

**Found by** a model attacking [the fix for enums](enum-rename-stays-live.md).

**Cause.** `alter type … rename attribute` changes how a column of `boards` reads, but neither its rows nor the table's columns. The version looked only one level down, and only for enums.

**Fix.** It walks every type that a row of `boards` holds, through composites, arrays, domains and ranges, and takes each one's attributes and labels.

**Test.** "a generation starts when part of a composite type changes, at any depth" in `outbox-migrations.test.ts`.

**Cost.** Each snapshot makes that walk.
