# A replay that went on reading was reset 15 s after its events expired

**Found by** a model comparing the manual with the promises. A second, reading the code, saw that a dictionary could go even within those 15 s.

**Cause.** Expired events were kept longer only while reads waited in a queue. A reader that was itself the slow part held nothing. And a dictionary was kept only for unexpired events.

**Fix.** A read that needs an expired event starts the same hold as a waiting one: 30 s at a time, and up to 150 s in all. A dictionary stays through the grace of the last event that needs it.

**No more is possible.** An expired event must leave the disk within 5 minutes, so some reader is always too slow. One that reads nothing for 15 s after its events expire may be reset, as the promise for slow readers allows.

**Cost.** One slow replay can keep 150 s more of its lane on that replica's disk. A lane with a dictionary keeps up to 30 s more.

**Test.** `ReplayTest.aReplayThatGoesOnReadingFinishesTwoMinutesAfterItsEventsExpire` and `ReplayHoldTest`.
