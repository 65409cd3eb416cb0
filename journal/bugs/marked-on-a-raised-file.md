# A folder that was marked on a wrongly raised file got harmful advice

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** The replica refused the right file, both running and at its start, and asked for the raised number. That would have fenced its home. No event was lost.

**Cause.** A marked folder takes its number at once, and nothing said that a second mark changes it.

**Fix.** Both refusals say so. Taking a lower number with no mark was rejected: a home that began with `--unconfirmed` would lose its number to a stale file.

**Test.** `LifeFileTest.aMarkAlsoTakesAWrongNumberBack`.
