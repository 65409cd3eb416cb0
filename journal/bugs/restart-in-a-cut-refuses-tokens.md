# A region that restarted in a cut refused other homes' topics to revocable tokens

This is partly open.

**Found by** a model that was listing what the manual admits.

**Cause.** A revoked token may read for as long as the reported lag, so a copy of unknown age judges no token. Only memory held a copy's age.

**Fix.** Each second, a replica writes each copy's age to the file `ages`, with the positions that it holds for. The monotonic clock outlives a process. So the next one reports that age once the home has looked cut off for 5 s, if its copy still reaches those positions in the same epochs.

**Wrong guess.** The first version noted an age whenever somebody asked for the lag. The simulator asks only while there are clients, and the lag came out 5 s too high.

**Tests.** `RevokingTest` and `CopyAgesTest`.

**Cost.** One small file is replaced each second, with no sync. The lag can be a few seconds too high.

**What is left.** A reboot starts the monotonic clock anew. Only the wall clock could measure the time between, and the lag must be a true bound whatever that says. So a region in which every machine reboots during a cut still refuses those tokens. [No safe rule was found](reboot-in-a-cut-refuses-tokens.md).
