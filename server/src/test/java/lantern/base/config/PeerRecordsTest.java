package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;

/** A replica of Lisbon hears one of Sydney. */
class PeerRecordsTest {
  private static final Region SYDNEY = new Region("sydney");
  private static final String LISBON =
      "  lisbon: [{id: l1, client: 'h:7', peer: 'h:8', admin: 'h:9'}]\n";
  private static final Config WIDE = file(LISBON);
  private static final Config NARROW = file(LISBON + "residency: {eu: []}");
  private static final Map<String, Long> OF_EU = Map.of("home:eu", 9L);

  @Test
  void aFolderThatItsHomeHasNotTakenInPassesNoOrderOn() {
    var typo = file(LISBON + "retention: 5s");
    var shortened = record(typo, Map.of("retention", 9L), 0);
    var wide = ConfigRecord.known(WIDE);
    var narrow = ConfigRecord.known(NARROW);
    assertEquals(wide, taught(wide, typo, waiting(shortened, typo)));
    assertEquals(wide, taught(wide, WIDE, waiting(record(NARROW, OF_EU, 1), WIDE)));
    assertEquals(narrow, taught(narrow, WIDE, waiting(record(WIDE, OF_EU, 0), WIDE)));
  }

  @Test
  void exceptANarrowingThatItsFileHasToo() {
    var peer = waiting(record(NARROW, OF_EU, 1), NARROW);
    assertEquals(NARROW, taught(ConfigRecord.known(WIDE), WIDE, peer).config());
  }

  @Test
  void anOrderFromBeforeARegionWasListedDoesNotAdmitIt() {
    var writeOnly = file(LISBON + "write_only: [lisbon]");
    var peer = running(record(file(""), OF_EU, 0));
    assertEquals(writeOnly, taught(ConfigRecord.assumed(writeOnly), writeOnly, peer).config());
  }

  @Test
  void aNarrowingOfTheLastReleaseOutranksAnEarlierStampedWidening() {
    var widened = record(WIDE, OF_EU, 0);
    var narrowed = record(NARROW, Map.of("retention", 20L), 1);
    assertEquals(NARROW, taught(narrowed, WIDE, running(widened)).config());
    assertEquals(NARROW, taught(widened, WIDE, running(narrowed)).config());
  }

  @Test
  void anUpgradeRepeatsNoNarrowingThatTheLastReleaseHasSinceTakenBack() {
    var peer = running(record(NARROW, OF_EU, 1));
    assertEquals(record(WIDE, OF_EU, 1), taught(record(WIDE, Map.of(), 1), WIDE, peer));
  }

  private static ConfigRecord taught(ConfigRecord mine, Config file, PeerConfig peer) {
    return new PeerRecords(new Region("lisbon"), List.of(peer)).taught(mine, file);
  }

  private static ConfigRecord record(Config config, Map<String, Long> stamps, int narrowings) {
    return new ConfigRecord(config, new OrderStamps(stamps, narrowings), ConfigRecord.Basis.KNOWN);
  }

  private static PeerConfig running(ConfigRecord record) {
    return new PeerConfig(new ReplicaId("s1"), SYDNEY, record, record.config(), Set.of(), Set.of());
  }

  private static PeerConfig waiting(ConfigRecord record, Config file) {
    return new PeerConfig(new ReplicaId("s1"), SYDNEY, record, file, Set.of(SYDNEY), Set.of());
  }

  private static Config file(String rest) {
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
    return ConfigReader.read(Setting.parse(Path.of("file"), (text + rest).getBytes(UTF_8)));
  }
}
