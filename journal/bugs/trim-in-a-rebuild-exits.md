# A replay across a run that was being rebuilt ended the replica

**Found by** a model following up earlier testers' leads.

**How it showed.** Run files were damaged, a rebuild hung, and the log was trimmed meanwhile. A slow viewer on a gateway then made the replica exit.

**Cause.** A run is rebuilt from the log's new start, so for a while the runs have a gap. A replay that was under way collected postings from both sides, and their numbers were checked as an invariant.

**Fix.** A page ends at a gap in its postings. The next one starts in the gap, and finds it expired.

**Test.** `ReplayGapTest`.

**Cost.** One pass over a page's postings.
