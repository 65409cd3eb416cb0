# A publisher that has finished sending gets no answer

**Found by** a model checking the port against RFC 9112, 9.6. Ten publishes, each followed by `shutdown(SHUT_WR)`, were all stored, and none was answered.

**Cause.** Netty closed the channel at the end of its input.

**Fix.** An HTTP connection now sends the replies that it owes, and then closes. A client that has left looks the same, so a request that still waits at the door is not stored, as before, but it is told so with a 429. So is a publisher whose socket is closed unread after a wait in the backlog or the lobby.

The same promise broke when a publisher past its share of the sockets was evicted with its answer owed. It now gets a 504 first.

**Limits.** Under TLS a socket that is closed unread gets no answer. Pipelined requests that had not been taken up are dropped, and the last reply says `connection: close`.

A model testing this fix found [a second fault](half-close-cuts-replies.md).

**Tests.** `HalfCloseTest`, `AdmissionTest.aPublisherPastItsShareIsAnsweredBeforeItIsEvicted`. `PastCapacityTest`'s case of a client that leaves had been skipping itself: its ten requests all fitted the window. It now sends 25, and stops the door's clock.

**Cost.** The socket of a client that has left stays open until its answer is ready.
