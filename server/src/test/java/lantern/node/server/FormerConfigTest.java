package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.InForceFile;
import lantern.storage.disk.Disk;
import lantern.storage.disk.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The config file has a short retention and no list, and nobody has ordered either. */
@Timeout(60)
class FormerConfigTest {
  private static final Region HOME = new Region("eu");

  private final Path data;
  private final Path record;
  private final Config file;

  FormerConfigTest(@TempDir Path folder) throws IOException {
    data = Files.createDirectory(folder.resolve("data"));
    record = data.resolve("in-force.yaml");
    String text =
        """
        cluster: boards
        auth: none
        client_tls: none
        peer_tls: none
        retention: 5s
        regions:
          eu: [{id: e1, client: "h:1", peer: "h:2", admin: "h:3"}]
          sydney: [{id: s1, client: "h:4", peer: "h:5", admin: "h:6"}]
        """;
    file = Config.load(Files.writeString(folder.resolve("lantern.yaml"), text));
  }

  @Test
  void aReadThatFailsStopsTheStart() throws IOException {
    Files.createDirectory(record);
    assertTrue(assertThrows(IOException.class, this::former).getMessage().contains("cannot read"));
  }

  @Test
  void aDamagedRecordOrdersNothingAtThisStartOrTheNext() throws IOException {
    Files.writeString(record, "cluster: boa");
    new InForceFile(data).save(former());
    assertOrdersNothing();
  }

  @Test
  void norDoesAMissingOne() throws Exception {
    try (var disk =
        Disk.open(data, "boards", new ReplicaId("e1"), file.topology(), () -> {}, () -> {})) {
      disk.floor().raiseFloor(FeatureLevel.NEWEST);
      while (disk.floor().floor().isBelow(FeatureLevel.NEWEST)) Thread.sleep(5);
    }
    assertOrdersNothing();
  }

  @Test
  void anEmptyFolderTakesTheFileButKnowsThatItMayBeWrong() throws IOException {
    new InForceFile(data).save(former());
    assertEquals(file, former().config());
    assertEquals(ConfigRecord.Basis.ASSUMED, former().basis());
  }

  /** Release 0.5.0 applies its file at each start, and leaves the record as it was. */
  @Test
  void aRecordFromBeforeAnUpgradeWasTakenBackUndoesNoLaterChange() throws IOException {
    runWithALongerRetention();
    Disks.claimAsFirstRelease(data, "boards", "eu", "e1", "s1");
    assertEquals(file.retention(), former().config().retention());
  }

  @Test
  void aRecordFromAfterThatCountsWhateverItsDate() throws IOException {
    runWithALongerRetention();
    Disks.claimAsFirstRelease(data, "boards", "eu", "e1", "s1");
    runWithALongerRetention();
    assertEquals(Duration.ofHours(1), former().config().retention());
  }

  /** Release 0.6.0 leaves that claim as it finds it. */
  @Test
  void soDoesOneThatTheLastReleaseWrote() throws IOException {
    runWithALongerRetention();
    Files.writeString(record, Files.readString(record).replace("# version 0\n", ""));
    Files.setLastModifiedTime(record, FileTime.fromMillis(0));
    Disks.claimAsFirstRelease(data, "boards", "eu", "e1", "s1");
    assertEquals(Duration.ofHours(1), former().config().retention());
  }

  private void runWithALongerRetention() throws IOException {
    var yaml = data.resolveSibling("lantern.yaml");
    var earlier = Config.load(Files.writeString(yaml, Files.readString(yaml).replace("5s", "1h")));
    Disk.open(data, "boards", new ReplicaId("e1"), file.topology(), () -> {}, () -> {}).close();
    Files.createDirectories(data.resolve("index"));
    new InForceFile(data).save(ConfigRecord.known(earlier));
    Files.setLastModifiedTime(record, FileTime.fromMillis(0));
  }

  private void assertOrdersNothing() throws IOException {
    var config = former().config();
    assertTrue(config.retention().compareTo(Duration.ofDays(3650)) >= 0);
    assertFalse(config.topology().keeps(new Region("sydney"), HOME));
  }

  private ConfigRecord former() throws IOException {
    return FormerConfig.of(data, file, HOME, List.of());
  }
}
