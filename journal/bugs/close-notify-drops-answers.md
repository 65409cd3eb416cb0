# A `close_notify` dropped the answers to publishes that were stored

**Found by** a model checking the port against RFC 8446, 6.1. In TLS 1.3 that alert ends only the sender's direction. A publisher that sent it after its request had the event stored, and got no answer.

**Cause.** Netty's engine for BoringSSL closes both directions as it reads the alert. Its methods are final, and it has no option for this.

**Fix.** The alert's type is encrypted, but its record is short and nothing follows it. While replies are owed, the port does not open a last record of up to 64 bytes. Data that looks the same waits only for the next byte, or for the earlier replies.

| Other way | Why not |
|---|---|
| Open no record while a reply is owed | It would end pipelining |
| The JDK's engine, which can half close | Every viewer's records would go through it |
| Hold only records of 19 bytes, an alert's own size | The JDK pads its alerts to 35 |

**Wrong guess.** The first fix passed every test that waited before it sent the alert, and failed the one that did not. A connection's first `POST` moves it to a publishers' thread, and no reply is owed until it has arrived. No record is now opened during that move.

**A second fault.** On a real replica, Node's client still lost 10 of 60 answers. Its FIN had come in the same read, and the end of the pause asked Netty for a read, which closes a socket whose input has ended. With that mended, 720 of 720 publishes were answered, alone and in pipelines. Release 0.5.0 answered 0 of 240.

**Limits.** An alert that is padded past 64 bytes still ends both directions, as every alert of TLS 1.2 must. If a pipelined request ends in so short a record, and a bare FIN follows before the earlier replies have left, it gets a 400 and is not stored.

**Tests.** `CloseNotifyTest`, with and without a FIN after the alert.
