package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What subscribers see in a large region when keepers of another home's lanes fail. */
class ColumnFaultTest {
  private static final Layout LARGE = new Layout(16, 32, 3, 16, 6);

  private World world;
  private List<Machine> region;
  private List<Topic> topics;

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void theConsumersOfAKeeperThatDiesWaitUnderHalfASecond() {
    assertConsumersWaitAtMost(500, Machine::kill);
  }

  @Test
  void soDoThoseOfOneThatFreezes() {
    assertConsumersWaitAtMost(500, machine -> machine.process.pause());
  }

  @Test
  void soDoThoseOfOneThatIsSlowToApply() {
    assertConsumersWaitAtMost(500, machine -> machine.slowThreads(MILLISECONDS.toNanos(5000)));
  }

  private void assertConsumersWaitAtMost(long millis, Consumer<Machine> fault) {
    begin(Settings.of(1, 16));
    var consumers = column(0);
    consumers.forEach(machine -> world.view(topics, List.of(machine)));
    long usualMillis = worstLagMillis(consumers, 3);
    // A puller's failure would add the time that its standby takes.
    fault.accept(
        consumers.stream()
            .map(it -> it.process.upstream().report(it.nowNanos()).sources().getFirst())
            .map(source -> world.machine(source.replica().orElseThrow()))
            .filter(keeper -> keeper.process.report().relay().feeds().isEmpty())
            .findFirst()
            .orElseThrow());
    long moreMillis = worstLagMillis(consumers, 5) - usualMillis;
    assertTrue(moreMillis <= millis, moreMillis + " ms");
    assertTrue(world.viewers.stream().allMatch(it -> it.resets.isEmpty() && it.connections == 1));
  }

  /**
   * Every puller is among them, with the first two in its line. Its heir must first notice the
   * silence, and then needs one round trip to meet the home and one to subscribe.
   */
  @Test
  void thirteenOfFortyDieAndNobodyIsReset() {
    begin(Settings.of(1, 40).withLanes(4));
    var shuffled = new ArrayList<>(region);
    Collections.shuffle(shuffled, world.random);
    shuffled.sort(Comparator.comparing(machine -> !pullsOrIsNext(machine)));
    var survivors = shuffled.subList(13, 40);
    survivors.forEach(machine -> world.view(topics, List.of(machine)));
    long usualMillis = worstLagMillis(survivors, 3);
    shuffled.subList(0, 13).forEach(Machine::cutPower);
    long moreMillis = worstLagMillis(survivors, 5) - usualMillis;
    assertTrue(moreMillis <= 1000, moreMillis + " ms");
    assertNobodyIsResetOnceAllAreBack();
  }

  @Test
  void aWholeColumnIsLostForLongerThanTheRetentionAndReturnsEmpty() {
    begin(Settings.of(1, 16).withRetention(ofSeconds(5), ofMinutes(30)));
    var lostLane = new LaneId(topics.getFirst().home(), 1);
    var lostTopic = world.topicsOf(lostLane).getFirst();
    var otherTopic = topics.getFirst();
    var survivors = column(0);
    var viewer = world.view(topics, survivors.subList(0, 1));
    world.runFor(ofSeconds(10));
    viewer.resets.clear(); // It asked for each topic from its first event, which had expired.

    column(1).forEach(machine -> machine.cutPower().wipe());
    world.runFor(ofSeconds(5));
    var newcomer = world.view(List.of(lostTopic, otherTopic), survivors.subList(1, 2));
    long stuckAt = viewer.seq(lostTopic);
    world.runFor(ofSeconds(40));

    assertEquals(stuckAt, viewer.seq(lostTopic));
    assertFalse(viewer.statuses.get(lostLane.home()).state() == Frame.State.LIVE);
    assertEquals(List.of(otherTopic), newcomer.topicsOn(survivors.get(1).process));
    assertTrue(survivors.stream().allMatch(machine -> machine.process.isReady()));
    assertEquals(List.of(8, 0), survivors.getFirst().process.report().column().wholeKeepers());
    assertInstanceOf(Outcome.Stored.class, world.publish(survivors.getFirst(), lostTopic));
    long head = world.judge.head(otherTopic);
    world.runFor(ofSeconds(1));
    assertTrue(viewer.seq(otherTopic) >= head);
    assertTrue(world.judge.hasExpired(otherTopic, head / 2), "the other lane goes on expiring");

    world.author.stop();
    Auditor.readEverything(world.settle());
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aGatewayGoesOnServingItsOwnHomeWithoutAColumn() {
    begin(Settings.of(1, 17));
    var gateway = world.addGateway(region.getFirst().region);
    var own = world.topics.stream().filter(topic -> !topics.contains(topic)).toList();
    var viewer = world.view(own, List.of(gateway));
    world.runFor(ofSeconds(3));

    column(1).forEach(Machine::kill);
    world.runFor(ofSeconds(5)).author.stop();
    world.runFor(ofSeconds(1));

    assertTrue(viewer.hasEverything());
    assertEquals(Frame.State.LIVE, viewer.statuses.get(gateway.region).state());
  }

  private void begin(Settings settings) {
    world = World.running(settings.with(LARGE), 1).runFor(ofSeconds(5));
    region = world.in(1);
    var home = world.in(0).getFirst();
    topics = world.topics.stream().filter(topic -> topic.home().equals(home.region)).toList();
    world.author.start(MILLISECONDS.toNanos(50));
  }

  private boolean pullsOrIsNext(Machine machine) {
    return !machine.process.report().relay().feeds().isEmpty()
        || world.topology.lanes(topics.getFirst().home()).stream()
            .anyMatch(
                lane ->
                    world.topology.preferenceOrder(machine.region, lane).indexOf(machine.id) < 2);
  }

  private void assertNobodyIsResetOnceAllAreBack() {
    world.author.stop();
    world.settle();
    assertTrue(world.viewers.stream().allMatch(viewer -> viewer.resets.isEmpty()));
  }

  /** Runs on. The judges hold the lag that a replica reports to be no less than the truth. */
  private long worstLagMillis(List<Machine> machines, int seconds) {
    long worst = 0;
    for (int step = 0; step < seconds * 50; step++) {
      world.runFor(ofMillis(20));
      for (var machine : machines) {
        var standing = machine.process.standing(topics.getFirst().home());
        worst = Math.max(worst, machine.nowNanos() - standing.asOfNanos().orElseThrow());
      }
    }
    return worst / 1_000_000;
  }

  private List<Machine> column(int number) {
    return region.stream()
        .filter(machine -> world.topology.presumedColumn(machine.id).number() == number)
        .toList();
  }
}
