# `lantern status` said that an upgrade could be taken back when it could not

**Found by** a model that was testing upkeep. It added a region of 2 lanes during the trial, removed it again, and restarted a replica on 0.5.0, which refused its own folder. A second way showed in the simulator: a replica that was killed in the trial's last 3 s could not go back.

**Cause.** The folder's identity kept the removed home's count of lanes, and 0.5.0 refuses any such count. And a notice counts for 3 s, so the others raised their floors on the word of a replica that was already dead.

**Fix.** At level 1, the identity forgets a home that is neither listed nor on disk. That happens as the home is removed, and again as the replica stops. At the trial's end, every replica must give a notice again after the last has reported its trial as over.

**Tests.** `UnusedLanesTest` and `EndOfTrialTest`, with a mutant in `upgrade.txt`. The first still failed after the fix, because the shorter identity left the old one's last bytes behind. Those were harmless, and are now cut off.

**Cost.** A level that rises by itself does so up to 1 s later. A replica that is killed before it has deleted the removed home's logs must run the newer release once more before it can go back.
