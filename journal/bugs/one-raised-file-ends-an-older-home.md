# One raised file fenced a home that still ran 0.8.0

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** During a rolling upgrade, one upgraded replica started on a wrongly raised file. It fenced another region's sound home for good. No event was lost.

**Cause.** A caller of 0.8.0 was told that its tenure had ended on the word of one file, where any other caller needs two sources.

**Fix.** It is told so only once the later life is known.

**Cost.** A replica that is the only source refuses old machines of 0.8.0, but does not stop them until it hears a second.

**Test.** `FormerFenceTest.oneRaisedFileDoesNotEndAHomeOfThatRelease`.
