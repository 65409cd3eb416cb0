# A region said `live` and delivered nothing, after a new home's lanes were corrected

**Found by** a model that was testing the operator's tools, on real processes.

**How it showed.** Sydney took a file that gave the new Oregon 2 lanes. The file was corrected to 8 before Oregon started. Sydney refused the correction, was fed two lanes through Lisbon, and looked for every topic in those.

**Cause.** Counts of lanes were compared only in greetings, and Sydney's links to Lisbon were older than Oregon.

**Fix.** Processes also compare counts in each other's records. One that may be wrong answers `not_ready` for that home, and never reports it as `live`. [What is in force](../../design/settings.md) has the rules.

**A mistake on the way.** The first fix passed the finder's script in all its modes. `CorrectedLanesTest` then showed a gateway that shared its replica's wrong count, saw no difference, and gave a head of 0. Replicas now also tell which homes they dispute, and a gateway asks until a new home's count is confirmed.

**Not chosen.** Closing every link when a home is added would have them greet again, but would fail publishes and cut the wrong region off from all homes.

**What remains.** The process still refuses the corrected file until it restarts, and a replica that has stored some of that home needs an empty folder.

**Test.** `DisputedLanesTest`, and `CorrectedLanesTest` on real processes.

**Cost.** Each topic name that a client sends is looked up in one more set, which is nearly always empty.
