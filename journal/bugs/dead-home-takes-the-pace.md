# A dead home's retries took the pace from healthy homes

**Found by** a model that was testing [the pace](burst-under-a-limit-never-ends.md), which caused it.

**How it showed.** After one refusal, a healthy home's events waited 3 s and not 30 ms, in all four libraries.

**Cause.** The pace belonged to an address, so all homes shared it, and each retry booked up to a second.

**Fix.** Each home has its own.

**Test.** In `publishing.ts`: "one home's pace holds back no other".

**Cost.** Homes that are all behind at once can still get each other refused.
