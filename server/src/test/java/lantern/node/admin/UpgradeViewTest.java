package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.node.admin.ReplicaState.Upgrade;
import org.junit.jupiter.api.Test;

class UpgradeViewTest {
  private final States lisbon = new States("lisbon", 3);
  private final States sydney = new States("sydney", 1);

  private UpgradeView view(int downInLisbon) {
    return UpgradeView.of(List.of(lisbon.view(downInLisbon), sydney.view(0)));
  }

  @Test
  void aFinishedUpgradeIsOneLineWhoeverIsDown() {
    assertTrue(view(1).hasFinished());
    assertEquals("Feature level 4.", view(1).describe());
  }

  @Test
  void namesTheReplicasAndGatewaysThatHoldTheLevelBack() {
    lisbon.upgrade = new Upgrade(3, 3, 4, "10.0.0.8:9400", 3_600_000, null);
    sydney.upgrade = null;
    sydney.version = "0.5.0";
    assertEquals(
        List.of(
            "lisbon-3 does not answer",
            "sydney-1 runs 0.5.0",
            "the gateway 10.0.0.8:9400 runs an older release"),
        view(1).waitsFor());
    assertTrue(view(1).canGoBack());
  }

  @Test
  void offersNoWayBackOnceALifeIsRaised() {
    lisbon.upgrade = sydney.upgrade = new Upgrade(3, 3, 4, null, 61_000, null);
    assertTrue(view(0).canGoBack());

    sydney.lives = List.of(new LifeView("lisbon", 2, 2, 2));

    assertFalse(view(0).canGoBack());
  }

  @Test
  void givesTheLongestTrialThatIsLeft() {
    lisbon.upgrade = new Upgrade(3, 3, 4, null, 0, null);
    sydney.upgrade = new Upgrade(3, 3, 4, null, 61_000, null);
    assertEquals(
        "Feature level 3 of 4. It rises by itself in 2 min, or on `lantern upgrade finish`. Until then the upgrade can be taken back.",
        view(0).describe());
  }

  @Test
  void aClusterThatIsTooOldForThisReleaseIsFirstBroughtToLevelThree() {
    lisbon.upgrade = sydney.upgrade = new Upgrade(2, 2, 3, null, 60_000, null);
    assertEquals(new UpgradeView(2, 3, true, List.of(), 60_000, List.of()), view(0));
  }

  @Test
  void saysWhereUndatedTokensHoldTheLevelBack() {
    lisbon.upgrade = new Upgrade(3, 3, 4, null, 3_600_000, "10.0.0.8:9400");
    sydney.upgrade = new Upgrade(3, 3, 4, null, 61_000, "sydney-1");
    assertEquals(
        "Feature level 3 of 4. Tokens with a `sub` or `jti` and no `iat` are in use on 10.0.0.8:9400 (and 1 more)."
            + " Level 4 refuses those, so give them an `iat`."
            + " It rises by itself an hour after the last one is used, or on `lantern upgrade finish`."
            + " Until then the upgrade can be taken back.",
        view(0).describe());
  }

  @Test
  void oneRaisedFloorEndsTheWayBack() {
    lisbon.upgrade = new Upgrade(3, 3, 4, null, 0, null);
    sydney.upgrade = new Upgrade(3, 4, 4, null, 0, null);
    assertFalse(view(0).canGoBack() || view(0).hasFinished());
  }

  @Test
  void aClusterThatIsDownHasNotFinished() {
    assertFalse(UpgradeView.of(List.of(lisbon.view(3))).hasFinished());
  }
}
