# A column named `head` broke every reset

**Found by** a model testing the clients and the outbox.

**Cause.** A query named its parameter `head`, unqualified, beside the columns of `boards`. `writer` and `from_seq` did the same beside those of `outbox`.

**Fix.** All three are qualified.

**Test.** `outbox-migrations.test.ts`, "the application's columns may have the names".

**Cost.** None.
