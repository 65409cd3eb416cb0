package lantern.sim.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Refused;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One project offers three times what a link takes, and a quiet one uses the same link. */
class FullLinkTest {
  private static final int LINK_RATE = 1_000_000;
  private static final int EVENT_BYTES = 20_000;

  private final List<Outcome> flood = new ArrayList<>();
  private final List<Outcome> quiet = new ArrayList<>();
  private final List<Long> quietMs = new ArrayList<>();
  private World world;
  private Machine via;
  private Topic quietTopic;
  private Topic floodTopic;
  private long serial;

  private void start(Settings settings) {
    world = new World(settings.withLanes(1), Long.getLong("seed", 1));
    quietTopic = world.topics.getFirst();
    floodTopic = Topic.parse(quietTopic.home() + "/flood/a").orElseThrow();
  }

  private void startFarAway() {
    start(Settings.of(1, 1));
    var home = world.machines.getFirst();
    via = world.machines.getLast();
    world.wires.path(home, via).delayNanos = MILLISECONDS.toNanos(200);
    world.wires.path(via, home).delayNanos = MILLISECONDS.toNanos(200);
    world.settle();
    SharedCap.cap(world, List.of(via), List.of(home), LINK_RATE);
  }

  private List<Draft> drafts(Topic topic, int count, int bytes) {
    return IntStream.range(0, count)
        .mapToObj(_ -> (serial++ + " ".repeat(bytes)).getBytes(UTF_8))
        .map(data -> new Draft(topic, data, null, OptionalLong.empty()))
        .toList();
  }

  /**
   * Runs both projects, and keeps the flood's outcomes from 3 s on, when the link's rate is known.
   */
  private void run(int floodEventsPerRequest, boolean inOneRequest) {
    int owed = 0;
    for (int tenth = 0; tenth < 120; tenth++) {
      boolean counts = tenth >= 30;
      for (owed += 3 * LINK_RATE / EVENT_BYTES / 10;
          owed >= floodEventsPerRequest;
          owed -= floodEventsPerRequest) {
        var drafts = drafts(floodTopic, floodEventsPerRequest, EVENT_BYTES);
        world.author.publish(via, drafts, outcomes -> flood.addAll(counts ? outcomes : List.of()));
      }
      var beside = drafts(floodTopic, inOneRequest ? 5 : 0, EVENT_BYTES);
      var drafts = Stream.concat(drafts(quietTopic, 1, 100).stream(), beside.stream()).toList();
      long askedNanos = world.time.nowNanos();
      world.author.publish(
          via,
          drafts,
          outcomes -> {
            quiet.add(outcomes.getFirst());
            quietMs.add((world.time.nowNanos() - askedNanos) / 1_000_000);
          });
      world.runFor(ofMillis(100));
    }
    world.runFor(ofSeconds(5));
    assertEquals(List.of(), quiet.stream().filter(it -> !(it instanceof Outcome.Stored)).toList());
    assertEquals(120, quiet.size());
    Collections.sort(quietMs);
  }

  private void assertTheFloodGetsTheRestAndIsNotLeftInDoubt() {
    long stored = flood.stream().filter(Outcome.Stored.class::isInstance).count();
    assertEquals(flood.size() - stored, Collections.frequency(flood, Refused.OVERLOADED));
    assertTrue(stored * EVENT_BYTES > 9 * LINK_RATE * 0.6, stored + " stored");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void betweenRegionsTheQuietOneIsServedAsUsual(int floodEventsPerRequest) {
    startFarAway();
    run(floodEventsPerRequest, false);
    assertTrue(quietMs.get(quietMs.size() / 2) < 400 + 200, quietMs.toString());
    assertTheFloodGetsTheRestAndIsNotLeftInDoubt();
  }

  @Test
  void theQuietOneIsStoredEvenFromTheFloodsOwnRequests() {
    startFarAway();
    run(1, true);
  }

  private void startBesideALeader() {
    start(Settings.of(3));
    world.settle().runFor(ofSeconds(5));
    var leader = world.leaders(quietTopic.lane(world.topology)).getFirst();
    via = world.machines.stream().filter(other -> !other.equals(leader)).findFirst().orElseThrow();
    SharedCap.cap(world, List.of(via), List.of(leader), LINK_RATE);
  }

  @Test
  void aBurstThatALinkCannotCarryInTimeIsRefusedWithinASecond() {
    startBesideALeader();
    for (int i = 0; i < 5 * LINK_RATE / EVENT_BYTES; i++)
      world.author.publish(via, drafts(floodTopic, 1, EVENT_BYTES), flood::addAll);

    world.runFor(ofSeconds(1));
    int refused = Collections.frequency(flood, Refused.OVERLOADED);
    world.runFor(ofSeconds(5));

    assertEquals(refused, Collections.frequency(flood, Refused.OVERLOADED));
    long stored = flood.stream().filter(Outcome.Stored.class::isInstance).count();
    assertEquals(5 * LINK_RATE / EVENT_BYTES, refused + stored);
    assertTrue(stored * EVENT_BYTES > 1.5 * LINK_RATE, stored + " stored");
  }

  @Test
  void aSlowLinkToALeaderHoldsLittleAndServesTheQuietOne() {
    startBesideALeader();
    run(1, false);
    assertTrue(quietMs.getLast() < 500, quietMs.toString());
    assertTheFloodGetsTheRestAndIsNotLeftInDoubt();
  }
}
