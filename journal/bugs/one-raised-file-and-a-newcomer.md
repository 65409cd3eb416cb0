# One raised file and a newcomer fenced a sound home

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** One replica ran on a wrongly raised file, while another region's home grew by the guide. The newcomer was fenced, and told the next neighbour that dialled it, which fenced the whole home. No event was lost.

**Cause.** One file was believed by any machine that it did not list. A newcomer starts before the others have the file that lists it.

**Fix.** That file must list none of the home's machines.

**Test.** `NewLifeTest.norDoesItBesideAMachineThatItHasYetToList`.
