# A region forgot its evidence of a rollback when it restarted

**Found by** the model that made regions keep the ends of the copies that they drop.

**How it showed.** A home was rebuilt under a slow clock, the other region restarted, and the home went back to unmarked snapshots from before. It kept their epoch, and gave numbers out again.

**Cause.** By their dates the old epoch looked like the later one. The only other evidence was the end of the dropped copy, which was in memory.

**Fix.** A replica syncs those ends to the file `homes`, within 2 s of each change.

**Test.** `FaintEvidenceTest.thoughItHasRestartedMeanwhile`, and `NotesFileTest`. The simulator hands the notes from one process to the next, and writes no file.

**Cost.** Two fsyncs when a copy is dropped, or a home's voters change. Earlier releases ignore the file.
