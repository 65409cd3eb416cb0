# A leader with a choked network kept its lanes for good

**Found by** a model attacking the fix of [one-large-array-deposes-leaders](one-large-array-deposes-leaders.md), which caused it. No release has it.

**How it showed.** One replica of three was capped at 2 Mbit/s. It went on leading, and a quarter of all publishes failed. The last release deposed it.

**Cause.** A follower excused up to 5 s of backlog on its leader's link, and each append that trickled in renewed that.

**Fix.** `Chokes` counts the time for which a neighbour's link runs over 200 ms behind, less the time for which it does not. At 5 s the excuse is withdrawn, for ten minutes from when it was last behind. If that holds for most of the region the network is to blame, and all are excused again.

**Wrong guess.** With that alone, lanes went back to their preferred leader every few seconds, and each return failed a publish. A choked replica is now offered no lane for a minute.

**Cost.** Publishes to a leader that has just been choked can fail for about 5 s. Where every network is thin and large requests come back to back, there are elections until most replicas have been seen to choke.

**Test.** `ModestHomeTest#aLeaderWhoseNetworkStaysChokedLosesItsLanes` and `#whereEveryNetworkIsAsThinElectionsEnd`.
