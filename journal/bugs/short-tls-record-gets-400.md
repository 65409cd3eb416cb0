# A short last TLS record before a bare FIN gets 400 (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A pipelined publish gets 400 and is not stored, if it ends in a TLS record of 64 bytes or less and the client then shuts its side with no `close_notify`, before the earlier answers have come.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `EarlyTlsCloseTest`.
