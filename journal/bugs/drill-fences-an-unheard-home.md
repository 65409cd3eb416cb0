# A drill fenced the real home while that was down

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** A drill of `form --accept-loss` could reach the real Sydney. The real Lisbon was stopped for 20 s, and started fenced.

**Cause.** Sydney copied the drill's lanes once the real ones were gone. After 10 s of silence it counted their predecessor as replaced.

**Fix.** [A stated life](../a-stated-life.md). Sydney refuses a life that its file lacks, and no silence counts for anything.

**Test.** `NewLifeTest#aDrillFencesNobodyThoughTheRealHomeIsDown`. Random worlds now have drills.
