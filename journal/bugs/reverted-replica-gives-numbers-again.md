# A replica that is reverted with its memory gives numbers out again (open)

**Found by** a model. Its test was marked in 94525ca0.

**How it shows.** One machine that is reverted with its memory, and whose clocks do not show it, gives numbers out again while an event's other holders are down.

**Why it is open.** [The same bytes can come from a sound history](../histories-that-look-alike.md), so the only cure is for two sound replicas of three to wait for the third whenever one returns. That was not built.

**Test.** Marked, in `FaintEvidenceTest`.
