package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;

class InheritanceTest {
  private static final Region HOME = new Region("eu");
  private static final Region ABROAD = new Region("sydney");
  private static final Config WIDE = file("");
  private static final Config NARROW = file("residency: {eu: []}");

  @Test
  void aNarrowingThatIsPendingOnEveryNeighbourStaysSo() {
    assertTrue(isWide(inherited(NARROW, WIDE, WIDE)));
  }

  @Test
  void oneThatANeighbourHasAppliedIsNotUndoneByAnotherThatMissedTheOrder() {
    assertFalse(isWide(inherited(NARROW, WIDE, NARROW)));
    assertFalse(isWide(inherited(NARROW, NARROW, WIDE)));
  }

  @Test
  void anEmptyFolderAndAStaleFileWidenNothing() {
    assertFalse(isWide(inherited(WIDE, NARROW)));
  }

  @Test
  void theLongestRetentionOfAnyNeighbourIsKept() {
    var config = inherited(WIDE, file("retention: 1h"), WIDE);
    assertEquals(Duration.ofHours(1), config.retention());
  }

  @Test
  void mendingAStaleFileEndsItsWiderList() {
    assertFalse(isWide(restarted(restarted(NARROW, WIDE), NARROW)));
  }

  private static Config restarted(Config former, Config file) {
    return new LiveConfig(former, file, ABROAD, Optional.of(new ReplicaId("s1"))).get();
  }

  private static Config inherited(Config file, Config... neighbours) {
    var id = new ReplicaId("s2");
    var answers =
        Stream.of(neighbours)
            .map(
                it ->
                    InForceFile.answerOf(
                        new PeerConfig(
                            id, ABROAD, ConfigRecord.known(it), it, List.of(), Set.of(), Set.of())))
            .map(it -> InForceFile.parse(id, ABROAD, it).orElseThrow());
    return ConfigRecord.inherited(file, ABROAD, answers.toList()).config();
  }

  private static boolean isWide(Config config) {
    return config.topology().keeps(ABROAD, HOME);
  }

  static Config file(String setting) {
    String text =
        """
        cluster: boards
        auth: none
        client_tls: none
        peer_tls: none
        regions:
          eu: [{id: e1, client: "h:1", peer: "h:2", admin: "h:3"}]
          sydney: [{id: s1, client: "h:4", peer: "h:5", admin: "h:6"}]
        """;
    return ConfigReader.read(Setting.parse(Path.of("file"), (text + setting).getBytes(UTF_8)));
  }
}
