# On busy cores `status` said that healthy replicas do not answer

**Found by** a model running it on a saturated machine.

**How it showed.** Beside 24 busy loops on 3 cores, two runs of three said "does not answer" of replicas that were running.

**Cause.** The 3 s for an answer include loading the tool's own HTTP code, which is slow on such cores.

**Fix.** `status` waits as long as it took to start, if that is over 3 s, up to 15 s. Asking twice would have doubled its time for every replica that hangs.

**Test.** `AdminTest.aToolThatWasSlowToStartWaitsLongerForItsAnswers`.

**Cost.** On such cores, a replica that hangs is reported up to 12 s later.
