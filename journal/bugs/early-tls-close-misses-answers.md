# A client that closes TLS early misses its answers

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A client that sends a TLS `close_notify` while its publishes await answers gets none, if it uses TLS 1.2 or pads that alert past 64 bytes. The publishes may have been stored.

**Fix.** An alert of TLS 1.2 shows its type, and is now held back too while replies are owed.

**What is left.** A padded alert of TLS 1.3 cannot be told from a pipelined request without opening it, and opening it ends Netty's engine. Holding every last record would make pipelined publishes wait for each other.

**Test.** `EarlyTlsCloseTest`, for TLS 1.2.
