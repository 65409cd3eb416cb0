package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Freshness.Standing;
import org.junit.jupiter.api.Test;

class ConfigPollTest implements LiveConfig.Subject {
  private static final String FILE =
      """
      cluster: boards
      auth: none
      client_tls: none
      peer_tls: none
      regions:
        eu: [{id: e2, client: "h:1", peer: "h:2", admin: "h:3"}]
      """;

  private final Config config =
      ConfigReader.read(Setting.parse(Path.of("file"), FILE.getBytes(UTF_8)));
  private final ConfigPoll poll = new ConfigPoll(Optional.of(new Region("eu")), 5, 0);
  private int questions;

  @Test
  void aNeighbourIsGreetedOnceAfterEachChange() {
    for (long digest : new long[] {1, 1, 2, 2}) poll.round(config, config.replicas(), digest, this);
    assertEquals(2, questions);
  }

  @Test
  void itIsAskedAgainOnceItHasComeToAgree() {
    for (long theirs : new long[] {1, 1, 2, 2}) {
      poll.greeted(new ReplicaId("e2"), OptionalLong.of(theirs));
      poll.round(config, config.replicas(), 2, this);
    }
    assertEquals(2, questions);
  }

  /** As a home does that is restored from a backup. */
  @Test
  void aPeerAbroadIsAskedOnceItGoesBackToWhatItLastAnswered() {
    var abroad = new ConfigPoll(Optional.of(new Region("us")), 5, 0);
    for (long theirs : new long[] {1, 2, 1, 1}) {
      abroad.greeted(new ReplicaId("e2"), OptionalLong.of(theirs));
      abroad.round(config, config.replicas(), 2, this);
    }
    assertEquals(2, questions);
  }

  @Override
  public void ask(Config config, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
    for (var it : whom) {
      questions++;
      var record = ConfigRecord.known(config);
      answers.accept(
          new PeerConfig(it.id(), it.region(), record, config, List.of(), Set.of(), Set.of()));
    }
  }

  @Override
  public Set<ReplicaId> voters() {
    return Set.of();
  }

  @Override
  public boolean isRemoved(Region region) {
    return false;
  }

  @Override
  public Standing standing(Region home) {
    return new Standing(OptionalLong.empty(), false);
  }

  @Override
  public void adopt(ConfigRecord next) {}
}
