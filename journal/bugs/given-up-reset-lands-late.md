# A reset that was given up wiped a later event

**Found by** a model testing the clients.

**How it showed.** Behind nginx, packets to one replica were dropped for 6 s. A reset with `seq` 100 failed with `outcome_unknown`, and the next event was acknowledged as 1. The reset then landed, and took its place.

**Cause.** Both publishers skipped [the wait](given-up-event-overtaken.md) for anything with a `seq`, since a later event would take that number. But a reset may skip to any number above the last.

**Fix.** A reset is always waited for.

**Tests.** "so does a reset's" in `publisher-doubt.test.ts`, and `BacklogTest#oneWithASeqIsWaitedForOnlyIfItIsAReset`.

**Cost.** Such a failure comes up to 14 s later. If an outbox relay's reset goes unanswered, that home's other rows wait as long.
