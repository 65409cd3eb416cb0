# `since` left out events after a failover to a slower clock

**Found by** a model that was checking a record of clients' requests on real processes.

**How it showed.** A lane's new leader had a clock that was behind. A request for history since a time before the failover gave a page that lacked events stored after that time, with no warning.

**Cause.** The search halves the range of numbers, and so needs times that never fall. Each leader wrote its own wall clock.

**Fix.** A batch's time is at least that of the batch before it. The first version forgot that time in a restart after over five quiet minutes, as a second tester showed. A replica of the home now reads it from its newest batch as it starts.

At first the time stood still for an hour at most, which left [a bug of its own](since-skips-under-a-wild-clock.md).

**Test.** `EventTimesTest.aSearchSkipsNoEventThoughALaterLeadersClockIsBehind`, and the one after it.

**Cost.** One store for each batch. After a leader with a fast clock, events share one time until the next leader's clock has caught up.
