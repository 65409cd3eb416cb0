# With a fast clock, a given-up event still landed late

**Found by** a model attacking the fixes to the clients.

**How it showed.** A new publisher's clock was 12 s fast, and its first request was held for 17 s. The topic read 2, 1.

**Cause.** Until a replica had corrected it, the [window](../requests-that-arrive-late.md) went by the publisher's own wall clock, and so stayed open after the wait for it was over.

**Fix.** The first request has the window `0-0`, which is never open, and its refusal gives the time. That is then carried on the steady clock, so a step of the wall clock changes nothing either.

**Tests.** "a new publisher's first request never lands late" in `publisher-doubt.test.ts`, and `PublisherTest#setsItsWindowsByTheClockOfAReplicaThatRefusedOne`.

**Cost.** One more round trip for each new publisher.
