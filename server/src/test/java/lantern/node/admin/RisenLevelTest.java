package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RisenLevelTest {
  @Test
  void oneReplicaOfAnOldReleaseDoesNotHideThatTheLevelHasRisen() {
    var lisbon = new States("lisbon", 3);
    var sydney = new States("sydney", 1);
    sydney.upgrade = null;
    sydney.version = "0.5.0";

    var view = UpgradeView.of(List.of(lisbon.view(0), sydney.view(0)));

    assertEquals(lisbon.upgrade.level(), view.level(), view.describe());
  }
}
