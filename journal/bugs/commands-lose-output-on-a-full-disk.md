# `history` and `tail` exited with 0 when their output was lost

**Found by** a model that was testing the commands on real processes.

**How it showed.** Each wrote a quarter of its events to a full disk, and reported nothing.

**Cause.** A failed write was taken for a reader that had seen enough.

**Fix.** Both print through `EventLines`, which fails the command.

**Test.** `HistoryCommandTest.itFailsIfItsOutputCannotBeWritten`.

**Cost.** `lantern tail | head` now ends with status 1 too. Use `--count` for that.
