package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.peer.Service;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HomeSizesTest {
  private final Path file;
  private final Config unstated;
  private final String text;

  HomeSizesTest(@TempDir Path folder) throws IOException {
    unstated = Loopback.config(folder, 5, FreePorts.reserve());
    file = folder.resolve("lantern.yaml");
    text = Files.readString(file);
  }

  @Test
  void peersThatDifferOnAHomeRefuseEachOtherAndBothSayWhy() throws Exception {
    try (var a = new Loopback(load(text + "lanes: {west: 2}"), A);
        var b = new Loopback(unstated, B, _ -> {})) {
      var link = a.loop.submit(() -> a.network.dial(B, Service.RELAY)).get();
      while (!a.loop.submit(link::isClosed).get()) Thread.onSpinWait();

      assertTrue(refusalOf(a).contains("`lanes` for west is 8, not 2"), refusalOf(a));
      assertTrue(refusalOf(b).contains("`lanes` for west is 2, not 8"), refusalOf(b));
      assertEquals(0, b.frames.get());
    }
  }

  @Test
  void aHomeThatOnlyOneOfThemKnowsIsNoConflict() throws IOException {
    var other = load(text.replace("west", "north") + "lanes: {north: 1}").topology();

    assertEquals(Optional.empty(), HomeSizes.of(other).conflictWith(unstated.topology()));
    assertEquals(Optional.empty(), HomeSizes.of(unstated.topology()).conflictWith(other));
  }

  @Test
  void anOlderReleaseCountsAsEight() throws IOException {
    assertEquals(Optional.empty(), HomeSizes.UNSTATED.conflictWith(unstated.topology()));
    assertTrue(HomeSizes.UNSTATED.conflictWith(load(text + "lanes: 4").topology()).isPresent());
  }

  @Test
  void aWrongSettingIsExplained() {
    assertTrue(mistakeIn("lanes: 3").contains("lanes: expected 1, 2, 4 or 8"));
    assertTrue(mistakeIn("lanes: {wets: 2}").contains("west"));
  }

  private String mistakeIn(String line) {
    return assertThrows(ConfigException.class, () -> load(text + line)).getMessage();
  }

  private Config load(String yaml) throws IOException {
    return Config.load(Files.writeString(file, yaml));
  }

  private static String refusalOf(Loopback end) {
    return end.network.report().otherReleases().getFirst();
  }
}
