package lantern.node.admin;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.List;
import lantern.node.admin.ReplicaState.Gateway;
import lantern.slices.message.Census;
import org.junit.jupiter.api.Test;

class LostGatewaysTest {
  private static final String ADVICE = ", or check its way to the peer ports";
  private final States lisbon = new States("lisbon", 2);

  @Test
  void oneThatVanishedIsAProblemAndOneThatStoppedIsNot() {
    lisbon.gateways = List.of(gateway("a", 9, false, null));
    lisbon.departedFromSecond = List.of(gateway("b", 5, false, 1L), gateway("c", 5, true, 1L));

    assertEquals(
        List.of("[b] is a lost gateway of lisbon; start it or another" + ADVICE), problems());
  }

  @Test
  void stoppingTheLastOneIsAProblemForAWhile() {
    lisbon.departedFromSecond = List.of(gateway("a", 5, true, 14L));
    assertEquals(
        List.of(
            "[lisbon] has had its last gateway stopped; start one, unless its clients have moved"),
        problems());

    lisbon.departedFromSecond = List.of(gateway("a", 5, true, 15L));
    assertEquals(List.of(), problems());
  }

  @Test
  void laterWordFromAnotherReplicaClearsIt() {
    lisbon.departedFromSecond = List.of(gateway("a", 5, false, 1L), gateway("b", 5, false, 1L));
    lisbon.gateways = List.of(gateway("a", 6, false, null), gateway("b", 6, true, null));

    assertEquals(List.of(), problems());
  }

  @Test
  void aLinkThatOneReplicaHasYetToGiveUpHidesNoLaterLoss() {
    lisbon.gateways = List.of(gateway("a", 5, false, null));
    lisbon.departedFromSecond = List.of(gateway("a", 6, false, 0L));

    assertEquals(1, problems().size());
  }

  @Test
  void aLossIsForgottenOnlyWhileTheRegionHasOtherGateways() {
    lisbon.departedFromSecond =
        List.of(
            gateway("a", 5, false, 600L),
            gateway("b", 5, false, 601L),
            gateway("c", 5, false, 700L));
    assertEquals(
        List.of("[a, b] is a lost gateway, and lisbon has no other; start it" + ADVICE),
        problems());

    lisbon.gateways = List.of(gateway("d", 9, false, null));
    assertEquals(List.of(), problems());
  }

  private List<String> problems() {
    return ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))).problems().stream()
        .map(problem -> problem.replicas() + " " + problem.what())
        .toList();
  }

  private static Gateway gateway(String name, long atEpochMs, boolean stopping, Long goneMinutes) {
    var clients = new ReplicaState.Clients(0, 0, 0, 0, 0);
    Long goneMs = goneMinutes == null ? null : (Long) MINUTES.toMillis(goneMinutes);
    return new Gateway(
        name,
        "1.0",
        "same",
        "same",
        0,
        0,
        clients,
        atEpochMs,
        stopping,
        List.of(),
        Census.Warnings.NONE,
        goneMs);
  }
}
