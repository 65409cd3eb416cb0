# `since` left out events if two leaders' clocks were over an hour apart

**Found by** the model that fixed [the same bug for smaller differences](since-skips-events-after-a-failover.md).

**How it showed.** A search met the later leader's events, found them too early, and passed over all before them.

**Cause.** The time fell at once to a clock that was over an hour behind. That was meant to keep one leader whose clock is a year ahead from stopping its lane's times for a year.

**Fix.** The time stands still until the batch that first had it has been expired for a minute, and only then falls. All unexpired events before the fall then have one time, the highest. So either the oldest event is wanted, or every event before the fall is too early and halving is sound. The search now finds the oldest event first. Nobody has to know whose clock was wrong.

**Wrong guess.** Holding the time until no event with it is left never ends in a busy lane, since each held event has that time too.

**Test.** `EventTimesTest#howeverFar`, and the three after it.

**Cost.** After such a leader, events carry its time for about `retention` and a minute, or longer while they are held for a region. `since` then gives more events than were asked for. A search by time takes up to twice the reads if the topic has expired events. Times that 0.6.0 wrote stay as they are until they expire, and its processes search as before.
