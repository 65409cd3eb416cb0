# `lantern revoke` advised a repeat that voided newer tokens

**Found by** a model that was testing revocations while a home was down, in 2 runs of 2.

**Cause.** The command dropped the `before` of a 424. Its next `--url`, and the repeat that it advised, each got a later time.

**Fix.** It sends that `before` to the next address, and advises a repeat with `--before`.

**Test.** `RevokeCommandTest`.

**Cost.** None.
