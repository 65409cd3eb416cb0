# A region that restarted on the old file no longer fenced

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** The only other region restarted on the file from before a replacement, and went on working with the new home. The old machines returned and were refused, but not stopped. They acknowledged 10 of 10 publishes, which were lost. Release 0.8.0 lost none.

**Cause.** A number counted only if the replica's own file had it.

**Fix.** The copy of the log and a listed caller that knows the number also make two sources.

**What is left.** While the new home is down, or has ids that the old file lacks, the log is the only source. It may be a drill's, so the old machines are refused and not stopped. Release 0.8.0 stopped them, and so also let a drill's folder stop a sound home.

**Test.** `ReplacedHomeTest.oneThatRestartsOnThatFileStillFencesThemWhileTheNewHomeCallsIt`.
