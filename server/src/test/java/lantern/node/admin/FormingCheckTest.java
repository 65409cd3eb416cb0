package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Instant;
import java.util.List;
import lantern.base.cluster.Region;
import org.junit.jupiter.api.Test;

class FormingCheckTest {
  private final States lisbon = new States("lisbon", 3);
  private final States sydney = new States("sydney", 3);

  private FormingCheck check(int downInLisbon, int downInSydney) {
    var regions = List.of(lisbon.view(downInLisbon), sydney.view(downInSydney));
    return FormingCheck.of(ClusterView.of(Instant.EPOCH, regions), new Region("lisbon"));
  }

  private static ReplicaState.Disk holding(List<String> homes) {
    return new ReplicaState.Disk("plenty", 0, 1, false, "on", homes);
  }

  @Test
  void aRegionIsNewOnceMostOfEveryOtherSayThatTheyHoldNoneOfIt() {
    lisbon.disk = sydney.disk = holding(List.of("sydney"));

    assertEquals(new FormingCheck.New(), check(3, 1));
    assertInstanceOf(FormingCheck.Unknown.class, check(0, 2));
  }

  @Test
  void butNotWhileAllThatAnswerAreOfOneColumn() {
    lisbon.disk = sydney.disk = holding(List.of("sydney"));
    sydney.column = new ReplicaState.Column(1, 2, true, 0, List.of(0, 2));

    assertInstanceOf(FormingCheck.Unknown.class, check(0, 1));
  }

  @Test
  void oneThatAnotherHoldsIsLostOnlyOnceAllItsReplicasAnswerEmpty() {
    lisbon.disk = holding(List.of());
    sydney.disk = holding(List.of("lisbon"));

    assertInstanceOf(FormingCheck.Lost.class, check(0, 2));
    assertInstanceOf(FormingCheck.Unknown.class, check(1, 0));
  }

  @Test
  void oneLogOfItsOwnIsEnough() {
    lisbon.disk = holding(List.of("lisbon"));

    assertEquals(new FormingCheck.Formed(), check(2, 3));
  }

  @Test
  void anOlderReleaseHoldsWhatItHasHeard() {
    lisbon.disk = holding(List.of());
    sydney.disk = holding(null);
    sydney.homes = List.of(new ReplicaState.Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));

    assertInstanceOf(FormingCheck.Lost.class, check(0, 0));
  }
}
