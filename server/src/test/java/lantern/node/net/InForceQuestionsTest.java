package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.InForceFile;
import lantern.base.config.PeerConfig;
import lantern.base.config.RecalledBars;
import lantern.base.config.RecalledBars.Bars;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class InForceQuestionsTest {
  @Test
  void aQuestionIsAnsweredWhileDnsFailsAndLanesDiffer(@TempDir Path folder) throws Exception {
    var theirs = Loopback.config(folder, 5, FreePorts.reserve());
    var file = folder.resolve("lantern.yaml");
    String named = Files.readString(file).replace("127.0.0.1", "peer.test") + "lanes: 2";
    var mine = Config.load(Files.writeString(file, named));
    var addresses = Files.writeString(folder.resolve("addresses"), "peer.test 127.0.0.1\n");
    var book = AddressBook.read(addresses, Set.of("peer.test"), Runnable::run);
    Addresses.Dns failing =
        host -> {
          throw new UnknownHostException(host);
        };
    var west = theirs.replica(B).region();
    var north = new Region("north");
    var bars =
        Map.of(west, new Bars(5, Set.of(north, new Region("south"))), north, new Bars(6, Set.of()));
    var record = new ConfigRecord(theirs, ConfigRecord.Basis.ASSUMED, 7, new RecalledBars(bars));
    var settings =
        new HomeSettings(
            7,
            2,
            theirs.retention(),
            theirs.maxHold(),
            Map.of(west, true),
            true,
            Map.of(north, 3L),
            3,
            5);
    var told =
        new PeerConfig(
            B,
            west,
            record,
            theirs,
            List.of(new LoggedSettings(west, settings, true)),
            Set.of(west),
            Set.of(west));
    var greeting = new CompletableFuture<OptionalLong>();
    var answer = new CompletableFuture<PeerConfig>();

    try (var b = new Loopback(theirs, B, _ -> {})) {
      b.network.answerWith(() -> InForceFile.answerOf(told), 1);
      b.network.reportGreetingsTo((_, digest) -> greeting.complete(digest));
      new InForceQuestions(mine, A, Optional.empty(), book, failing)
          .ask(mine, 42, List.of(mine.replica(B)), answer::complete);

      assertEquals(told, answer.get());
      assertEquals(OptionalLong.of(42), greeting.get());
    }
  }
}
