package lantern.sim.cost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.World;

/**
 * Publishes to one home at a steady rate, whatever the answers. As the load generator does, it
 * gives up on an event that is refused for overload, and tries any other again with its key.
 */
final class Backends {
  private static final int EVENT_BYTES = 400;

  /** So that an event compresses to about a quarter. */
  private static final int RANDOM_BYTES = 80;

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  private interface Way {
    void publish(List<Draft> drafts, Consumer<List<Outcome>> answer);
  }

  private final World world;
  private final Way way;
  private final Scoreboard scores;
  private long serial;
  private int unanswered;
  private boolean isStopped;

  private Backends(World world, Way way, Scoreboard scores) {
    this.world = world;
    this.way = way;
    this.scores = scores;
  }

  /** To a home whose work is free. */
  static Backends straightTo(Machine replica, Scoreboard scores) {
    var world = replica.world;
    return new Backends(
        world, (drafts, answer) -> world.author.publish(replica, drafts, answer), scores);
  }

  /**
   * Doors and leaders bound their work in bytes, so each event brings the bytes of all that it
   * stands for. That ballast is zeros for a topic of the same lane, and costs the simulator little.
   */
  static Backends throughDoors(PaidRegion region) {
    var world = region.world;
    var topics =
        world.topology.lanes(region.hosts.getFirst().region).stream()
            .map(lane -> Catalogue.unreadTopicOf(lane, world.topology))
            .toList();
    int overheadBytes = unkeyed(topics.getFirst(), new byte[0]).sizeBytes();
    byte[] zeros =
        new byte[Math.max(0, (region.scale - 1) * (EVENT_BYTES + overheadBytes) - overheadBytes)];
    Way way =
        (drafts, answer) -> {
          var request = new ArrayList<>(drafts);
          for (var draft : drafts)
            request.add(unkeyed(topics.get(draft.topic().lane(world.topology).number()), zeros));
          region.balancer.anyDoor().publish(request, answer);
        };
    return new Backends(world, way, region.scores);
  }

  private static Draft unkeyed(Topic topic, byte[] data) {
    return new Draft(topic, data, null, OptionalLong.empty());
  }

  static long publishedAtNanos(byte[] data) {
    return ByteBuffer.wrap(data).getLong();
  }

  /** Sends a request with those events after each gap. */
  void repeat(long gapNanos, Supplier<List<Topic>> events) {
    if (isStopped) return;
    long nowNanos = world.time.nowNanos();
    send(
        events.get().stream()
            .map(topic -> attempt(topic, Long.toString(serial).getBytes(UTF_8), nowNanos))
            .toList());
    world.time.after(gapNanos, () -> repeat(gapNanos, events));
  }

  void stop() {
    isStopped = true;
  }

  boolean isIdle() {
    return unanswered == 0;
  }

  /** The judge tells attempts apart by their data. */
  private Draft attempt(Topic topic, byte[] key, long publishedAtNanos) {
    byte[] noise = new byte[RANDOM_BYTES];
    world.random.nextBytes(noise);
    var data = ByteBuffer.allocate(EVENT_BYTES).putLong(publishedAtNanos).put(noise);
    serial++;
    return new Draft(topic, data.array(), key, OptionalLong.empty());
  }

  private void send(List<Draft> drafts) {
    if (drafts.isEmpty()) return;
    unanswered++;
    way.publish(drafts, outcomes -> take(drafts, outcomes));
  }

  private void take(List<Draft> drafts, List<Outcome> outcomes) {
    var again = new ArrayList<Draft>();
    for (int i = 0; i < drafts.size(); i++) {
      var draft = drafts.get(i);
      switch (outcomes.get(i)) {
        case Outcome.Stored _ ->
            scores.acknowledged(world.time.nowNanos() - publishedAtNanos(draft.data()));
        case Outcome.Refused why when why != Outcome.Refused.HOME_UNREACHABLE ->
            scores.add(Scoreboard.Count.REFUSED, 1);
        default -> again.add(attempt(draft.topic(), draft.key(), publishedAtNanos(draft.data())));
      }
    }
    scores.add(Scoreboard.Count.RETRIED, again.size());
    world.time.after(
        RETRY_NANOS,
        () -> {
          unanswered--;
          send(again);
        });
  }
}
