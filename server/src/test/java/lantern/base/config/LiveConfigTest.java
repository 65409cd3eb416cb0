package lantern.base.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import lantern.KnownBug;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;
import lantern.base.topic.Freshness.Standing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveConfigTest implements LiveConfig.Subject {
  private static final String FILE =
      """
      cluster: boards
      auth: {hmac_secret_file: jwt.key}
      client_tls: none
      peer_tls: none
      regions:
        a:
          - {id: a1, client: "h:1", peer: "h:2", admin: "h:3"}
          - {id: a2, client: "h:4", peer: "h:5", admin: "h:6"}
        no:
          - {id: 010, client: "[::1]:7", peer: "h:8", admin: "h:9"}
      lanes: {no: 2}
      retention: 1h
      """;

  private final Path file;
  private final InForceFile record;
  private final List<Config> adopted = new ArrayList<>();
  private final Config first;
  private LiveConfig live;
  private HomeSettings log;

  LiveConfigTest(@TempDir Path folder) throws IOException {
    file = Files.writeString(folder.resolve("lantern.yaml"), FILE);
    record = new InForceFile(folder);
    first = Config.load(file);
    log = new SettingsDraft(new Region("a"), HomeSettings.NONE, first).ordered().numbered(1);
    live = start();
    review();
    adopted.clear();
  }

  @Test
  void aFileCutShortAnywhereChangesNothing() throws IOException {
    for (int length = 0; length < FILE.length(); length++) {
      write(FILE.substring(0, length));
      assertEquals(first.replicas(), live.get().replicas());
      assertEquals(first.topology().lanes(), live.get().topology().lanes());
      assertEquals(first.retention(), live.get().retention());
    }
  }

  @Test
  void aFileIsTakenOnlyOnceItHasStoodStill() throws IOException {
    Files.writeString(file, "# This shifts every line.\n" + FILE.replace("h:5", "g:5"));
    review();
    assertEquals(List.of(), adopted);
    review();
    review();
    assertEquals(List.of(Config.load(file)), adopted);
  }

  @Test
  void aFileIsRefusedWholeWithItsCause() throws IOException {
    assertRefused("h:1", "h:11", "only a restart can change its own addresses");
    assertRefused("jwt.key", "other.key", "only a restart can change auth");
    assertRefused("boards", "staging", "of the cluster staging");
    assertRefused("id: a2", "id: a3", "lacks the voters [a2]");
    assertRefused("id: a1", "id: a3", "lacks its id a1");
    assertRefused("no:", "on:", "moves 010 from no to on");
    assertRefused("no: 2", "no: 4", "no has 2 lanes");
    assertRefused("peer_tls", "pear_tls", "unknown setting");
    assertEquals(List.of(), adopted);
    write(FILE);
    assertEquals(Optional.empty(), live.inForce().refusal());
  }

  @Test
  void deletionsWaitThroughARestartAndTheRestDoesNot() throws IOException {
    write(FILE.substring(0, FILE.indexOf("  no:")) + "max_hold: 2h\n");
    record.save(live.inForce().record());
    var before = live.inForce();
    live = start();
    assertEquals(before.config(), live.get());
    review();
    assertEquals(before, live.inForce());
    assertEquals(2, before.pending().size());
    assertEquals(Duration.ofHours(2), live.get().maxHold());

    assertFalse(live.apply(first.id()));
    assertTrue(live.apply(Config.load(file).id()));
    review();
    review();
    assertEquals(Config.load(file), live.get());
  }

  @Test
  void anOrderIsSpentOnce() throws IOException {
    write(FILE.replace("1h", "1m"));
    live.apply(Config.load(file).id());
    review();
    review();
    write(FILE);
    review();
    write(FILE.replace("1h", "1m"));
    assertEquals(Duration.ofHours(1), live.get().retention());
  }

  @Test
  void aShorterTimeThatNoRecordHasOutlastsARestartInTheLog() throws IOException {
    write(FILE.replace("1h", "1m"));
    Files.createDirectory(file.resolveSibling("in-force.yaml.new"));
    live.apply(Config.load(file).id());
    review();
    review();

    live = start();
    assertEquals(Duration.ofHours(1), live.get().retention());
    review();
    assertEquals(Duration.ofMinutes(1), live.get().retention());
  }

  @Test
  void anOrderStaysPendingUntilItIsOnDisk() throws IOException {
    write(FILE.substring(0, FILE.indexOf("  no:")) + "retention: 1m");
    var obstacle = Files.createDirectory(file.resolveSibling("in-force.yaml.new"));
    live.apply(Config.load(file).id());
    review();
    review();
    assertTrue(live.inForce().pending().getFirst().contains("cannot be written"));

    Files.delete(obstacle);
    review();
    assertEquals(List.of(), live.inForce().pending());
    assertEquals(Duration.ofMinutes(1), start().get().retention());
  }

  @Test
  void aReplicaStartsOnAFileThatCorrectsTheNameOfAnotherRegion() throws IOException {
    write(FILE.replace("no:", "on:"));
    var running = live.inForce();
    live = start();
    assertEquals(running.config(), live.get());
    review();
    assertEquals(running, live.inForce());
    assertTrue(running.refusal().orElseThrow().contains("If no is misspelt"));

    write(
        FILE.replace("no:", "on:")
            .replace("010", "on-1")
            .replace("]:7", "]:17")
            .replace("h:8", "h:18")
            .replace("h:9", "h:19"));
    live.apply(Config.load(file).id());
    review();
    review();
    assertEquals(Config.load(file), live.get());
  }

  @Test
  void aFileThatLacksAVoterIsStillRefusedAfterARestart() throws IOException {
    write(FILE.replace("id: a2", "id: a3"));
    live = start();
    review();
    assertEquals(first.replicas(), live.get().replicas());
  }

  @Test
  @KnownBug("first-lanes-stick")
  void aRemovedRegionCanReturnWithAnotherCountOfLanes() throws IOException {
    write(FILE.substring(0, FILE.indexOf("  no:")));
    live.apply(Config.load(file).id());
    review();
    review();
    write(FILE.replace("no: 2", "no: 4"));
    assertEquals(Optional.empty(), live.inForce().refusal());
  }

  private void assertRefused(String text, String replacement, String cause) throws IOException {
    write(FILE.replace(text, replacement).replace("1h", "2h"));
    String refusal = live.inForce().refusal().orElse("taken");
    assertTrue(refusal.contains(cause), refusal);
  }

  private LiveConfig start() throws IOException {
    var config = Config.load(file);
    return new LiveConfig(
        record.read(config).map(ConfigRecord::config).orElse(config),
        config,
        new Region("a"),
        Optional.of(new ReplicaId("a1")));
  }

  private void write(String text) throws IOException {
    Files.writeString(file, text);
    review();
    review();
  }

  private void review() {
    live.review(() -> Config.load(file), this);
  }

  @Override
  public void ask(Config config, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
    var told = live.told();
    answers.accept(
        new PeerConfig(
            new ReplicaId("a2"),
            told.region(),
            told.record(),
            told.file(),
            told.logs(),
            Set.of(),
            Set.of()));
  }

  @Override
  public List<LoggedSettings> logs() {
    return List.of(new LoggedSettings(new Region("a"), log, true));
  }

  @Override
  public void propose(HomeSettings next) {
    if (next.version() == log.version()) log = next.numbered(log.version() + 1);
  }

  @Override
  public Standing standing(Region home) {
    return new Standing(OptionalLong.of(0), false);
  }

  @Override
  public boolean store(ConfigRecord decided) {
    return record.save(decided);
  }

  @Override
  public Set<ReplicaId> voters() {
    return Set.of(new ReplicaId("a1"), new ReplicaId("a2"), new ReplicaId("010"));
  }

  @Override
  public boolean isRemoved(Region region) {
    return false;
  }

  @Override
  public void adopt(ConfigRecord next) {
    adopted.add(next.config());
  }
}
