# A pulse inside a repeatable read rolled its edit back

**Found by** a model that was testing the outbox on real processes. Eight backends ended each transaction with `lantern_pulse()`, as the manual allows, and 199 of 1,923 edits failed with 40001.

**Cause.** The pulse updates the first row that no open transaction holds. Another pulse had changed that row since the transaction's snapshot.

**Fix.** Such a call goes on to the next row. Only ignoring the error would let a long transaction's pulse count for nothing.

**Test.** "nor one in a repeatable read" in `outbox-pulse.test.ts`.

**Cost.** Each pulse is a subtransaction, and such backends use more of the pulse's 100 rows.
