# A home of two can be left with lanes of two formations

This bug is open.

**Found by** the simulator: seed 53, at ca4a2ab9. `FormationTest.aHomeOfTwoRecoversFromBackupsOfTwoFormations` shows it, and is marked.

**How it shows.** A home of two had lost its disks several times. Its replicas came back with different histories of lane 0, and the second gave way. Lane 1 was empty on the first, and the second still had its own. That lane then elected nobody. No wrong answer was given, and the first replica's status says what to do.

**Cause,** read from the final state and the code. An empty lane refuses a log whose root is not that of the replica's other lanes, unless most voters hold it. One of two is not most. The other replica's log is the newer, so it will not vote for the empty one either.

**Not built.** A replica that gives way in one lane could drop its other lanes of the same root. That deletes events with no order, so it needs a proof first.
