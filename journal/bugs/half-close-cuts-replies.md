# A client that has finished sending loses the end of a large reply

**Found by** a model testing the fix of [the unanswered publisher](half-close-unanswered.md). After `shutdown(SHUT_WR)`, a history page of over about 140 kB was cut short.

**Cause.** Once a socket's input has ended, Netty's epoll transport takes it out of the epoll set, but goes on thinking that it is in. When a reply fills the socket, asking to be told of room fails, and the channel is closed.

**Fix.** Before such a socket is given a write that may wait, it is registered afresh. A channel that closes just then never reports that it is inactive, so a connection now lets go of its things when it is unregistered and closed, which always happens.

**Wrong guesses.** Netty 4.2.22 seemed to mend it. It has the same code: the marked test had passed by luck, since its reader could keep the socket from filling. The test now holds the page back until the input has ended.

**Tests.** `HalfCloseTest.aReplyThatFillsTheSocketArrivesWhole`. On a real replica, 0 of 20 pages of 500 kB came whole before, and 20 of 20 after, with and without TLS.

**Limit.** TLS's own `close_notify` ends both directions in Netty's engine, as TLS 1.2 requires, so nothing was answered after it. That is [mended for TLS 1.3](close-notify-drops-answers.md).

**Cost.** None for other clients.
