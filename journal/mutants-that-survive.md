# Mutants that survive

After the redesigns for level 3, these mutants' scenarios no longer catch them. The scenarios themselves are unchanged by this, and still pass. Probably a second rule now hides each broken one, but none has been traced.

They are out of CI's list, so **nothing guards these rules**. Each needs a scenario that catches it, and then goes back.

From `history.txt`:

```
A witness in an unknown epoch counts
replication/consensus/RollbackJudge.java
return epoch.equals(last.epoch()) || lineage.knows(epoch);
return true;
sim.history.OtherHistoryTest
```

From `history.txt`:

```
Only an earlier epoch is no witness
replication/consensus/RollbackJudge.java
last.epoch().isLikelyLaterThan(theirs)
true
sim.history.OtherHistoryTest
```

From `log.txt`:

```
A crash in the middle of a snapshot is not a lost disk
base/log/HardState.java
isSuperseded() ? unproven() : suspect()
suspect()
sim.consensus.SnapshotTest#alsoIfItCrashesAtAnyPointOfTheInstall
```

From `only-voter.txt`:

```
A listed replica is not taken for a voter with a copy
storage/disk/OtherCopies.java
VoterSeats.idsIn(configuration).equals(Set.of(self))
!hasAnyToAsk
sim.history.OnlyVoterTest#itFetchesTheSegmentFromAnotherRegionThoughTheNewcomerHasNeverRun
```

From `relay.txt`:

```
A snapshot that has parted from the copy within its epoch is disputed
replication/relay/pull/Puller.java
&& context.home().contradicts(localLane.lane(), install.first(), install.roster())
&& false
sim.history.OtherHistoryTest#aRegionThatReturnsAfterTheHoldStillShowsARollback
```

From `relay.txt`:

```
A witness of a rollback takes no neighbour's snapshot
replication/relay/copy/Copier.java
home.contradicts(localLane.lane(), install.first(), install.roster())
false
sim.history.OtherHistoryTest#soDoesOneReplicaThatReturnsAfterItsNeighboursHaveTrimmed
```

From `settings.txt`:

```
A narrowing ends a feed before the next piece
replication/relay/LaneRelay.java
children.refuse(peer -> !mayGoTo(peer));
;
sim.config.AmendmentsTest
```

From `storage.txt`:

```
Word of expiry is stored before the log is trimmed on it
storage/index/IndexFlusher.java
heard.store(laneFiles.folder());
;
sim.storage.SmallDiskTest#aFullFollowerErasesWhatExpiresAndStillKnowsThatAfterARestart
```

From `two-formations.txt`:

```
A copy that gives way to another formation gives up the lanes that only it holds
replication/consensus/Formation.java
rootOf(group).equals(root) && group.rivals.isLoneCopy()
false
sim.history.FormationTest#aHomeOfTwoRecoversFromBackupsOfTwoFormations
```
