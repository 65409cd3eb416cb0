# Level 3 as the oldest

**Problem.** A dozen places asked whether level 2 or 3 was in force, and each had a second behaviour for when it was not. That also held in every new or rebuilt home until it had heard the others, which [refused features there](bugs/rebuilt-home-falls-to-level-one.md). Every change to the server had to keep those paths working, for peers of 0.5.0 and 0.6.0.

**Decision.** A process has level 3 in force from its start. Old folders still open. The change removed 966 lines and added 287, tests included.

## A cluster that is still below level 3

| Option | Outcome |
|---|---|
| Refuse every peer whose floor is below 3 | Gateways of 0.7.0 always greet with floor 1, and so does a replica of 0.7.0 on an empty folder. A sound rolling upgrade would fail |
| Refuse only by a peer's newest level | Needed, but not enough. The first new replica would raise its folder, and could spread level 3 to replicas of 0.7.0 that still work beside 0.6.0. It could not go back to 0.6.0 either |
| Refuse a folder below level 3 | A cluster that has stopped could not open its folders |
| Refuse to start on such a folder while every peer that answers has a floor below 3 | Chosen, with the second. A process already asks its peers as it starts, before it writes anything |

The first version missed 0.5.0, which hangs up on a newer format with no greeting. A run beside the real release showed that. A replica with logs of level 1 now also makes a roll call, which that release answers.

A peer that is out of reach at that moment is missed. If it runs 0.7.0 it later takes level 3 from the new replica, and otherwise each refuses the other.

The folder's floor is raised after the record of what is in force has been saved, and not as the folder is claimed. A folder past level 1 with no record counts as having lost it, so a crash between the two would have stranded a new replica.

## Tests of old data

Scenarios used to get old logs by running a release of level 2. They now drop proposals of settings, or store notices that get no row in the register. The sample folders are what released servers really wrote.

## The upgrade from 0.7.0

`scripts/upgrade-run` passed at e1bbe58b, on a saturated machine. It upgraded, took that back, upgraded again and finished. 1,373,984 events were acknowledged and 12,365,077 delivered, with no failed publish and no reset.

## What was kept

- The answer to `LevelQuestion`, the greeting's retired fields, and a flag in a replica's status, all of which 0.7.0 reads.
- The outcome `NOT_UPGRADED`, which a replica of 0.7.0 on an empty folder can still give.
- The roll call's floor of 1, since the machine that it must stop may hold an image of 0.5.0.
