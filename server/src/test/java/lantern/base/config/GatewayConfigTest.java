package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import lantern.KnownBug;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Freshness.Standing;
import org.junit.jupiter.api.Test;

/** A gateway of the region us, whose replica the test plays. */
class GatewayConfigTest implements LiveConfig.Subject {
  private static final Region US = new Region("us");
  private static final Region EU = new Region("eu");
  private static final String ALONE =
      """
      cluster: boards
      auth: none
      client_tls: none
      peer_tls: none
      regions:
        us: [{id: u1, client: "h:1", peer: "h:2", admin: "h:3"}]
      """;
  private static final String BOTH =
      ALONE + "  eu: [{id: e1, client: \"e:1\", peer: \"e:2\", admin: \"e:3\"}]\n";

  private Config atReplica = read(BOTH);
  private int questions;

  @Test
  void oneThatStartedAloneTakesBackWhatIsPending() {
    for (String file : List.of(ALONE, BOTH + "residency: {eu: []}")) {
      atReplica = read(BOTH);
      var live = startedAlone(file);
      review(live, file);
      assertTrue(servesEu(live), file);

      atReplica = read(file);
      review(live, file);
      assertFalse(servesEu(live), "after the order");
      int asked = questions;
      review(live, file);
      assertEquals(asked, questions, "a settled gateway asks nothing");
    }
  }

  @Test
  void alsoAWidening() {
    atReplica = read(BOTH + "residency: {eu: []}");
    var live = startedAlone(BOTH);
    review(live, BOTH);
    assertFalse(servesEu(live));
  }

  @Test
  void anOrderCountsWhileAnotherChangeIsPending() {
    for (boolean widens : List.of(true, false)) {
      String lists = BOTH + "residency: {eu: [%s], us: [%s]}";
      var former = read(lists.formatted(widens ? "" : "us", ""));
      var live = new LiveConfig(former, former, US, Optional.empty());
      atReplica = read(lists.formatted(widens ? "us" : "", ""));

      review(live, lists.formatted(widens ? "us" : "", "eu"));

      assertEquals(widens, servesEu(live));
      assertFalse(live.get().topology().keeps(EU, US));
    }
  }

  @Test
  @KnownBug("gateway-misses-an-undone-order")
  void alsoOneThatItMissedAndThatTheFileHasSinceTakenBack() {
    String barred = BOTH + "residency: {eu: []}";
    var live = new LiveConfig(read(barred), read(barred), US, Optional.empty());
    atReplica = read(BOTH + "residency: {eu: [us]}");

    review(live, barred);

    assertTrue(servesEu(live));
  }

  private static LiveConfig startedAlone(String file) {
    var record = ConfigRecord.inherited(read(file), US, List.of());
    return new LiveConfig(record, read(file), US, Optional.empty(), List.of());
  }

  private void review(LiveConfig live, String file) {
    for (int i = 0; i < 4; i++) live.review(() -> read(file), this);
    assertEquals(Optional.empty(), live.inForce().refusal());
  }

  private static boolean servesEu(LiveConfig live) {
    return live.get().topology().keeps(US, EU);
  }

  private static Config read(String text) {
    return ConfigReader.read(Setting.parse(Path.of("file"), text.getBytes(UTF_8)));
  }

  @Override
  public void ask(Config config, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
    questions++;
    var record = ConfigRecord.known(atReplica);
    answers.accept(
        new PeerConfig(whom.getFirst().id(), US, record, atReplica, List.of(), Set.of(), Set.of()));
  }

  @Override
  public Set<ReplicaId> voters() {
    return Set.of();
  }

  @Override
  public boolean isRemoved(Region home) {
    return !atReplica.topology().keeps(US, home);
  }

  @Override
  public Standing standing(Region home) {
    return new Standing(OptionalLong.empty(), false);
  }

  @Override
  public void adopt(ConfigRecord next) {}
}
