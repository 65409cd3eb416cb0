package lantern.sim.cost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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

  private final World world;
  private final Supplier<List<Machine>> doors;
  private final Scoreboard scores;
  private final byte[] ballast;
  private final List<Topic> ballastTopics;
  private long serial;
  private int unanswered;
  private boolean isStopped;

  /**
   * @param weight a door bounds its bytes in flight, so each event brings those of so many. The
   *     extra bytes are zeros for a topic of the same lane, and cost the simulator little
   */
  Backends(World world, Supplier<List<Machine>> doors, int weight, Scoreboard scores) {
    this.world = world;
    this.doors = doors;
    this.scores = scores;
    this.ballast = new byte[(weight - 1) * EVENT_BYTES];
    this.ballastTopics =
        world.topology.lanes(doors.get().getFirst().region).stream()
            .map(lane -> Catalogue.unreadTopicOf(lane, world.topology))
            .toList();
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

  private Draft ballastFor(Draft draft) {
    var topic = ballastTopics.get(draft.topic().lane(world.topology).number());
    return new Draft(topic, ballast, null, OptionalLong.empty());
  }

  private void send(List<Draft> drafts) {
    if (drafts.isEmpty()) return;
    unanswered++;
    world.author.publish(
        world.any(doors.get()),
        drafts,
        ballast.length == 0 ? List.of() : drafts.stream().map(this::ballastFor).toList(),
        outcomes -> take(drafts, outcomes));
  }

  private void take(List<Draft> drafts, List<Outcome> outcomes) {
    var again = new ArrayList<Draft>();
    for (int i = 0; i < drafts.size(); i++) {
      var draft = drafts.get(i);
      switch (outcomes.get(i)) {
        case Outcome.Stored _ -> {
          if (ballast.length > 0)
            scores.acknowledged(world.time.nowNanos() - publishedAtNanos(draft.data()));
        }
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
