# Two sites under one number never stopped each other

**Open in part.** Its name is `two-sites-share-a-life`.

**Found by** a tester, which is a model, on real processes. It is what [the order's check](confirmed-and-given-up.md) left. Release 0.8.0 stopped the first site.

**How it showed.** A site was confirmed for life 2, formed out of reach, and was given up. The other region restarted, and confirmed a second site for the same number. The first came back and acknowledged publishes, which were lost.

**Cause.** A confirmation was for good. The region's file lists other machines, but a stale file does that to a home that has moved.

**Fix.** A region tells each caller the epoch in which it hears the listed machines at work, and the root in its copy of a raised life's log. A moved home has both, and a second site does not. A replica that the file does not list, and that has another history, [stops](../../design/fence.md#disowning) and records that. Any region that confirms it outweighs this.

A fence's link also outlived its address. A region went on taking the former machines for the listed ones, and confirmed them by having dialled them. Such a link is now closed.

**Rejected.** A region could store the machines that it confirmed, and refuse others that number. A region that was away confirms the second site all the same, and one that missed a step of a move would refuse a sound home.

**Cost.** A second site that works stops if the only region in reach lists the first, and hears it or has its log. It loses nothing, and goes on when that region gets the file.

**Still open,** as `two-sites-share-their-names`. Two sites that share their addresses too both count as listed. Release 0.8.0 told them apart by dialling back, so this is still worse than it was. The root alone would tell them apart, with no test of addresses. That was not built: an old home's lanes can have several roots, and a replica states that of its first lane with entries. A listed machine that is catching up could then stop its sound home. Each lane's root would have to be stated.

A region that has no copy of the second site's log stops the first only while the second works. That keeps the name `two-sites-share-a-life`, and is also worse than 0.8.0. I took the copy for a stored fact, but it is synced late: a power cut 5 s after the second site began erased it in 14 worlds of 30. The test of that had passed by luck. The fix to build keeps the root in the file `life`, beside the life that was seen, and states it when there is no copy.

**A wrong guess.** The new rules stopped the machines in three mutants' scenarios before the mutated rule mattered, so those mutants survived. They now have scenarios in which nothing else stops the machines.

**Tests.** `SharedLifeTest`. Its `evenIfBothHaveTheSameNames` and `orHasLostPower` are marked.
