# Two replicas on a drill's folders take publishes (open)

**Found by** the model that [kept the third from erasing itself](two-drill-folders-erase-the-real-one.md), by reading. The simulator then showed it.

**How it shows.** The two are a majority, so they acknowledge events that the real history lacks. If the real folder has been copied, it also gives way to them.

**Cause.** The three logs look the same after a drill as after a restore that the third has missed.

**A fix that is not built in.** After a restore, nobody works in the old epoch again. So each replica could note in its folder when it last saw its home work, and tell its rivals. A history would stop if one of its voters had worked in an epoch after this history ended it. That rests on wall clocks, so a wrong one could stop a home until its stray is emptied. The same file of notes would let the evidence of `slow-clock-hides-a-rollback`, and the count of `non-keeper-refuses-a-healthy-home`, outlive a restart.

Until the two hear the third, no fix exists. They hold exactly what a real restore leaves, and two of three must work.

**Test.** Three in `OutnumberedTest`, marked `drill-folders-take-publishes`.
