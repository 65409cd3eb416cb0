# A slow retry arrived after its key had expired

**Found by** a model testing the clients. With `retention` at 20 s, a timeout of 10 s and requests that took 12 s to arrive, one `publish` was stored twice, by both publishers.

**Cause.** No attempt began after the event's deadline. But one that had begun could wait for a token, ask for the time, and then send again with a fresh [window](../requests-that-arrive-late.md) of up to 60 s. The key need only last 10 s past the deadline.

**Fix.** A request's window closes at most 4 s after the earliest deadline of its events, and it is not sent after that. It lands within 6 s more, or never. An event with a `seq` cannot be stored twice, and sets no such limit.

A model attacking this found that such an event, stored by its first attempt, could still fail with `wrong_seq` once its key had expired. After the deadline that refusal now leaves it `outcome_unknown`.

**Tests.** "a slow retry is not stored once its key may have expired" in `publisher-doubt.test.ts`, and `PublisherTest#aWindowClosesBeforeTheKeyMayExpire`.

**Cost.** A request that is still on its way 4 s after the deadline is refused, where it used to be stored. Other topics' events in it are sent again. The same model offered a publisher 1.5 times its uplink, with a timeout of 10 s: it stored about a third less than before. With 60 s and 3 times the uplink, it stored about an eighth less.
