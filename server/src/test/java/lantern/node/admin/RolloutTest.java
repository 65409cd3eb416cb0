package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.node.replica.Controls.Change;
import org.junit.jupiter.api.Test;

class RolloutTest {
  private static final ReplicaId FOURTH = new ReplicaId("lisbon-4");

  private final States three = new States("lisbon", 3);
  private final States four = new States("lisbon", 4);

  @Test
  void aChangeThatAMinorityHasSeenIsNotDone() {
    var half = List.of(four.of(1), three.of(2), three.of(3), four.of(4));
    var most = List.of(four.of(1), four.of(2), three.of(3), four.of(4));

    assertEquals(0, Rollout.lanesDone(half, new Change.Add(FOURTH)));
    assertEquals(8, Rollout.lanesDone(most, new Change.Add(FOURTH)));
  }

  @Test
  void aRemovedReplicaNeedNotKnow() {
    var states = List.of(three.of(1), three.of(2), four.of(4));

    assertEquals(8, Rollout.lanesDone(states, new Change.Remove(FOURTH)));
  }

  /** The one voter that is left is its own majority, but the removal needs the other's word too. */
  @Test
  void aRemovalThatHasYetToCommitIsNotDone() {
    var one = new States("lisbon", 1);
    one.changing = true;

    assertEquals(0, Rollout.lanesDone(List.of(one.of(1)), new Change.Remove(FOURTH)));
  }

  @Test
  void silenceIsNotSuccess() {
    three.leader = null;

    assertEquals(0, Rollout.lanesDone(List.of(), new Change.Remove(FOURTH)));
    assertEquals(
        0, Rollout.lanesDone(three.view(0).states(), new Change.Vouch(List.of(FOURTH), false)));
  }
}
