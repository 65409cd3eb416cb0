# A replica that had just voted copied a drill's log, and its region stopped

**Found by** a simulated scenario, whose timing changed when every simulated replica began to tell its neighbours of its retention.

**How it showed.** A region of three recovered from a power cut while one replica held a folder from a drill. No entry ever committed, and one sound replica asked an operator to choose between two histories. With a slow path between the two sound replicas, the region instead went on in the drill's epoch.

**Cause.** With no leader, a replica copies nothing across a recovery whose term is above its own. The replica voted for its sound neighbour, and so took a term above the drill's. Before the winner's first append arrived, it copied the drill's committed entries. The recovery needed that replica, which now held another history.

**Fix.** A replica also copies no later recovery that another neighbour's log rules out, unless it follows the sender.

**Not chosen.** Comparing with the term of the replica's last entry is simpler. An empty follower could then not fetch a snapshot from a leader that needs it to commit.

**Cost.** None while the neighbours' logs agree.

**Test.** `StrayTest.norDoesAVoteForItsOwnRegionLetAReplicaCopyTheDrill`, and a mutant.
