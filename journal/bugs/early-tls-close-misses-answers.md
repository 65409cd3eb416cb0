# A client that closes TLS early misses its answers (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A client that sends a TLS `close_notify` while its publishes await answers gets none, if it uses TLS 1.2 or pads that alert past 64 bytes. The publishes may have been stored.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `EarlyTlsCloseTest`.
