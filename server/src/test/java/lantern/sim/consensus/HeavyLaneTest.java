package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.peer.Service;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.SlowHost;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A lane whose leader could not send it to every follower. */
class HeavyLaneTest {
  private static final int EVENT_BYTES = 8000;
  private static final int EVENTS_PER_SECOND = 100;

  private final List<Outcome> outcomes = new ArrayList<>();
  private final Map<Machine, Machine> lastSenders = new HashMap<>();
  private long leadersBytes;
  private long slowestNanos;

  @AutoClose private World world;
  private LaneId lane;
  private Machine leader;

  @Test
  void slowHostsWithThinNetworksCostItsLeaderNoMoreCopies() {
    start(24);
    for (var host : world.machines) {
      var others = world.machines.stream().filter(it -> it != host).toList();
      SharedCap.cap(world, List.of(host), others, 10L * EVENT_BYTES * EVENTS_PER_SECOND);
      var wait = ofMillis(host != leader && host.number % 3 == 0 ? 160 : 40);
      SlowHost.busy(host, () -> wait.toNanos() * (world.random.nextInt(20) == 0 ? 2 : 1));
    }
    leadersBytes = 0;
    load(6, EVENT_BYTES);
    long copies = leadersBytes / (6L * EVENTS_PER_SECOND * EVENT_BYTES);
    assertTrue(copies < 8, copies + " copies");
    assertAllStoredWithin(1000);
  }

  @Test
  void allItsForwardersFreeze() {
    assertFrozenForwardersCostUnder(700);
  }

  private void assertFrozenForwardersCostUnder(int millis) {
    start(20);
    var frozen = lastSenders.values().stream().distinct().filter(it -> it != leader).toList();
    long term = world.group(leader, lane).term();
    frozen.forEach(it -> it.process.pause());
    load(3, EVENT_BYTES);
    assertAllStoredWithin(millis);
    assertEquals(term, world.group(leader, lane).term());
  }

  /** {@link ForwardingTest} asks as much of a light lane. */
  @Test
  @KnownBug("frozen-forwarder-delays-followers")
  void andCostAPublishLittle() {
    assertFrozenForwardersCostUnder(80);
  }

  @Test
  void aFollowerThatItsForwarderCannotReachIsGivenAnother() {
    start(16);
    var way =
        lastSenders.entrySet().stream().filter(it -> it.getValue() != leader).iterator().next();
    var follower = way.getKey();
    world.cut(List.of(way.getValue()), List.of(follower));
    load(2, EVENT_BYTES);
    assertTrue(lastSenders.get(follower) != leader);
    long asOfNanos = follower.process.lane(lane).asOfNanos().orElseThrow();
    assertTrue(follower.nowNanos() - asOfNanos < ofMillis(50).toNanos());
    assertAllStoredWithin(50);
  }

  /** No publish that is near its deadline can be numbered in time. */
  @Test
  void aSlowLeaderWithALongQueueGoesOnStoring() {
    start(3);
    var wakeLate = leader.slowThreads(ofMillis(900).toNanos());
    load(5, 60_000);
    long before = stored();
    load(5, 60_000);
    wakeLate.run();
    assertTrue(stored() - before > 50, stored() - before + " were stored");
  }

  private void start(int replicas) {
    world = World.running(Settings.of(replicas).withLanes(1), 1).runFor(ofSeconds(4));
    lane = world.topology.lanes().getFirst();
    leader = world.leaders(lane).getFirst();
    world.watchers.add(
        new Watcher() {
          @Override
          public void sent(Machine from, Machine to, Service service, byte[] frame, boolean gone) {
            if (service != Service.CONTROL || frame.length < EVENT_BYTES) return;
            lastSenders.put(to, from);
            if (from == leader) leadersBytes += frame.length;
          }
        });
    load(1, EVENT_BYTES);
  }

  private void load(int seconds, int eventBytes) {
    for (int i = 0; i < seconds * EVENTS_PER_SECOND; i++) {
      long askedAtNanos = world.time.nowNanos();
      world.author.publish(
          leader,
          List.of(world.author.noise(world.any(world.topics), eventBytes)),
          answers -> {
            outcomes.addAll(answers);
            slowestNanos = Math.max(slowestNanos, world.time.nowNanos() - askedAtNanos);
          });
      world.runFor(ofMillis(1000 / EVENTS_PER_SECOND));
    }
  }

  private long stored() {
    return outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
  }

  private void assertAllStoredWithin(int millis) {
    world.runFor(ofSeconds(5));
    assertEquals(outcomes.size(), stored());
    assertTrue(slowestNanos < ofMillis(millis).toNanos(), slowestNanos / 1_000_000 + " ms");
  }
}
