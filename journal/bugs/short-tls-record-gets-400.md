# A short last TLS record before a bare FIN gets 400

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A pipelined publish gets 400 and is not stored, if it ends in a TLS record of 64 bytes or less and the client then shuts its side with no `close_notify`, before the earlier answers have come.

**Cause.** The record was held back, since it might have been a `close_notify`. Netty drops what a decoder holds when its input ends.

**Fix.** If a request is half read, the end of the input waits behind the held record.

**Test.** `EarlyTlsCloseTest`.
