package lantern.base.config;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.node.server.FormerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResidencyConfigTest {
  private static final List<String> REGIONS = List.of("eu", "lisbon", "no", "sydney");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          residency: {eu: [lisbn]}    | :1: residency.eu: there is no region lisbn; did you mean lisbon?
          residency: {us: [lisbon]}   | residency.us: there is no region us
          residency: {eu: lisbon}     | residency.eu: expected a list
          residency: {eu: }           | residency.eu: expected a list
          residency: [eu]             | residency: expected `name: value` pairs
          write_only: eu              | write_only: expected a list
          write_only: [EU]            | there is no region EU
          """)
  void aMistakeIsNamed(String settings, String cause) {
    String message = assertThrows(ConfigException.class, () -> load(settings)).getMessage();
    assertTrue(message.contains(cause), message);
  }

  @Test
  void aListMayNotNameAWriteOnlyRegion() {
    aMistakeIsNamed("residency: {lisbon: [eu]}\nwrite_only: [eu]", "eu is write_only");
  }

  @Test
  void filesThatSayTheSameHaveOneId() throws IOException {
    String id = load("residency: {eu: [lisbon, no]}").id();
    assertEquals(id, load("residency:\n  eu: [no, eu, lisbon]\nwrite_only: []").id());
    assertNotEquals(id, load("residency: {eu: [lisbon]}").id());
    assertNotEquals(load("").id(), load("residency: {eu: []}").id());
    assertNotEquals(load("").id(), load("write_only: [eu]").id());
    assertEquals(load("").id(), load("residency: {}").id());
  }

  @Test
  void untilTheOrderEachRegionKeepsWhatItHasAndGainsNothingThatWasBarred() throws IOException {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      var from = draw(random);
      var to = draw(random);
      var change = new ConfigChange(from, to);
      var held = change.held();
      for (var region : held.topology().regions()) {
        for (var home : held.topology().regions()) {
          Predicate<Config> knows = it -> it.topology().has(region) && it.topology().has(home);
          Predicate<Config> allows = it -> it.residency().allows(region, home);
          boolean isKept = knows.and(allows).test(from) || (allows.test(from) && allows.test(to));
          assertEquals(isKept, allows.test(held), home + " in " + region + " of " + change);
        }
      }
      assertEquals(change.pending().isEmpty(), held.equals(to), change.toString());
      var record = new InForceFile(folder);
      record.save(ConfigRecord.known(held));
      var afterRestart = new ConfigChange(record.read(to).orElseThrow().config(), to);
      assertEquals(held, afterRestart.held());
      assertEquals(change.deletions(), afterRestart.deletions());
    }
  }

  @Test
  void aFolderOfTheLastReleaseLosesNothingBeforeAnOrder() throws IOException {
    var file = load("residency: {eu: [lisbon]}");
    Files.createDirectory(folder.resolve("index"));
    var former = FormerConfig.of(folder, file, new Region("eu"), List.of()).config();
    assertEquals(
        List.of(
            LiveConfig.narrowing(new Region("eu"))
                + "its events and kept values are deleted in no, sydney, and clients there are refused"),
        new ConfigChange(former, file).deletions());
  }

  private Config draw(SplittableRandom random) throws IOException {
    var regions = REGIONS.stream().filter(it -> it.equals("eu") || random.nextInt(6) > 0).toList();
    var writeOnly = regions.stream().filter(_ -> random.nextInt(5) == 0).toList();
    Predicate<String> isListed = it -> !writeOnly.contains(it) && random.nextBoolean();
    String lists =
        regions.stream()
            .filter(_ -> random.nextInt(3) == 0)
            .map(home -> home + ": " + regions.stream().filter(isListed).toList())
            .collect(joining(", "));
    return load("residency: {%s}\nwrite_only: %s".formatted(lists, writeOnly), regions);
  }

  private Config load(String settings) throws IOException {
    return load(settings, REGIONS);
  }

  private Config load(String settings, List<String> regions) throws IOException {
    String replicas =
        regions.stream()
            .map(
                "  %s: [{id: %1$s-1, client: '%1$s:1', peer: '%1$s:2', admin: '%1$s:3'}]"
                    ::formatted)
            .collect(joining("\n"));
    String rest = "\ncluster: boards\nauth: none\nclient_tls: none\npeer_tls: none\nregions:\n";
    return Config.load(
        Files.writeString(folder.resolve("lantern.yaml"), settings + rest + replicas));
  }
}
