# A replica that is slow under its first load is called sick

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A replica that is slow only under its first load is called sick, and hands over its lanes for 8 s or more.

**Fix.** A host is now judged by [the time that it withholds](../a-host-is-judged-by-what-it-withholds.md). A cold replica uses its processors, so it loses none.

**Test.** `ColdAndStarvedTest`. Its cold replica now uses the processor for which it waits, as a real one does.
