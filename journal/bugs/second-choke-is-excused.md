# A second choked replica kept its lanes

**Found by** a model attacking [the fix for a choked leader](choked-leader-keeps-its-lanes.md). No release has it.

**How it showed.** In a home of three, one replica's network was capped and mended, and then another's was capped. It kept its lanes, and 70 of 300 publishes still failed from 15 s after the cap.

**Cause.** `Chokes` remembered a replica for ten minutes, so two of three counted as choked, and the network was blamed.

**Fix.** Only chokes of one spell excuse each other, and a spell ends when no link has been behind for 10 s. A link that falls 2 s behind fails publishes as it is, so it is excused only by those that choke after that. On real processes all 300 are now stored, also when the cap moves straight from one replica to the other.

| Wrong guess | |
|---|---|
| Count only those that were behind within 20 s of each other | Elections came back where every network is thin |
| Forget a replica that has since led under load | Not built: a choked one is offered no lane for a minute, so it has not led by then |
| Excuse every choke only by later ones | Each replica is then deposed once, though its publishes are being stored. That took 50 s where every network is thin |

**Cost.** Where every network is thin, each run of large requests that follows a lull costs the elections of the first, and not only one in ten minutes.

**Left.** Replicas that are choked within one spell, and are most of the region, are still excused if their links stay under 2 s behind or are all choked at once.

**Test.** `ModestHomeTest#alsoIfAnotherWasChokedBeforeIt`, and the two after it.
