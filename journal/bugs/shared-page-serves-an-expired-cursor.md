# A shared page serves a cursor that has just expired

This bug is open.

**Found by** a model comparing a replica's answers with a gateway's, in `SameAnswersTest`.

**How it shows.** For up to a second after a cursor expires, a process that serves a crowd on that topic replays from it, while another resets it. The events are right.

**Cause.** In `SharedReads`, a page that was read for an unexpired cursor also serves cursors that arrive in the next second.

**Tried.** With that second taken away, the marked test passes and `readersOfOneStretchShareOneRead` fails. No cursor can then share the first page of one that came before it, so a reconnect storm would send nearly every first read to a replica. A gateway has heard the same in both tests, so it cannot pass both with today's messages.

A second attempt still shared a page among cursors that arrived no later than its own. That passes the marked test too. But 1,000 cursors on one topic, ten in each 10 ms, then cost the replica 100 reads in place of 1. Reconnect storms matter more than a second in which the right events come in place of a reset, so it was taken back.

**Not built.** A replica could tell its gateways how far each lane has expired, and where each page starts. That would shorten the second to the delay of one message, but not end it, and the marked test's cursor arrives within that delay.

A replica could also mark each page whose first event is near its expiry, and only those would go unshared. That needs a new field between replicas and gateways. It would also end sharing for a storm of the oldest cursors, which is the one that reads the disk most.

`SameAnswersTest` therefore still keeps no pages in the replicas whose answers are its standard.

**Test.** `SharedReadsTest#norDoesThePageOfCursorsThatCameJustInTime`, marked as a known bug.
