# A lone home gave up lost files though another region had the events

**Found by** a model attacking [the fix for a lost start](known-7-lost-counts-as-expired.md).

**How it showed.** In 4 of 9 runs, the other region had trimmed a little further than the home. The home fetched nothing, was out for 10 s, and changed its epoch. It did the same if that region was away for 10 s.

**Cause.** A timer stood in for proof. A repair asks only for the first missing position, so one expired entry that nobody had made the home give up all that followed it. Three more faults came from the `.lost` file, which said where the hole ended:

- It outlived the repair, so later damage below it gave up the whole stretch.
- A missing file that was not among the oldest was never given up, and stopped the lane for good.
- Dead donors used up the 10 s before a live one was asked.

**Fix.** The file and the timer are gone. A gap is a position that no segment holds, and it ends where the next segment begins. If a donor has trimmed part of it, that part has expired, and a checkpoint is past it, the home skips that part and fetches the rest. Anything else is given up only once every replica of the other regions has said that it lacks it, or has been called in vain for `max_hold`. That is how long any absent region counts.

**Wrong guesses.** Serving while it waits would keep the home up, but the gap holds publishers' keys and, with no checkpoint past it, topics' numbers. Believing most of a region would end the wait sooner, but with columns most of a region never had the lane.

**Cost.** A home of one that has lost files, while no replica that has them answers and one is silent, can refuse publishes for `max_hold`, not 10 s. Its log says whom it waits for. A gap that nobody can fill takes the sound entries before it along. Events that are truly gone are still called `expired`, since clients know no better reason.

**Test.** `LostStartTest`. Its first case expected the home to go on within 20 s while the other region was down, which was the bug. It now waits for `max_hold` there, and asserts the same.
