package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay that came in time reads one event every 10 s, while its events expire. */
class SlowReplayTest {
  @AutoClose private World world;
  private Cursor last;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFinishesOnANeighbour(boolean thatHasJustRestarted) {
    begin(new World(settings(), 1));
    var first = world.machines.getFirst();
    var second = world.machines.getLast();
    replay(first, 0, 4);
    if (thatHasJustRestarted) second.kill().start();
    replay(first, 4, 6);

    first.kill();

    replay(second, 6, 12);
  }

  @Test
  void theHoldEndsEverywhereSoonAfterIt() {
    begin(new World(settings(), 1));
    replay(world.machines.getFirst(), 0, 2);

    world.runFor(ofSeconds(80));

    for (var machine : world.machines) assertInstanceOf(Page.Expired.class, read(machine, 2));
  }

  @Test
  void anotherProgramsFilesDoNotEndItWhileThereIsRoom() {
    var small = new World(settings(), 1);
    for (var machine : small.machines) {
      machine.disk.staySmall(64L << 20, 256 << 10);
      machine.disk.volume.replace("other", new byte[40 << 20]);
    }
    begin(small);

    replay(world.machines.getFirst(), 0, 12);
  }

  @Test
  void aYoungCursorOutlastsItsConnectionsReplayOfAnotherLane() {
    world = World.running(settings().withLanes(2), 1);
    replaysWhole(world.view(backlogInTwoLanes(), List.of(world.machines.getFirst())), 60);
  }

  @Test
  void onAGatewayToo() {
    world = World.running(settings().withLanes(2), 1);
    var gateway = world.addGateway(world.machines.getFirst().region);
    // Its pages take a round trip, so some reads find none.
    replaysWhole(world.view(backlogInTwoLanes(), List.of(gateway)), 40);
  }

  @Test
  void aReplayThatHasStoppedReadingHoldsNothing() {
    world = World.running(settings().withLanes(2), 1);
    var topics = backlogInTwoLanes();
    var replica = world.machines.getFirst();
    var viewer = world.view(topics, List.of(replica));
    viewer.readOnce();

    world.runFor(ofSeconds(90));

    var topic = topics.getLast();
    var first = new Cursor(replica.process.topics.head(topic).orElseThrow().epoch(), 0);
    assertEquals(1, viewer.connections);
    assertInstanceOf(Page.Expired.class, read(replica, topic, first));
  }

  /** 400 topics of one lane and then one of the other, whose events have 5 s left. */
  private List<Topic> backlogInTwoLanes() {
    var replica = world.machines.getFirst();
    var lanes = world.topology.lanes();
    var many =
        IntStream.range(0, 1000).mapToObj(i -> Topic.parse("lisbon/team/" + i).orElseThrow());
    var byLane = many.collect(groupingBy(it -> it.lane(world.topology)));
    var topics = new ArrayList<>(byLane.get(lanes.getFirst()).subList(0, 400));
    topics.add(byLane.get(lanes.getLast()).getLast());
    for (int i = 0; i < 12; i++)
      world.publish(replica, topics.stream().map(it -> world.author.noise(it, 3000)).toList());
    world.runFor(ofSeconds(15));
    return topics;
  }

  private void replaysWhole(Viewer viewer, int everyMillis) {
    for (int read = 0; read < 120_000 / everyMillis; read++) {
      viewer.readOnce();
      world.runFor(ofMillis(everyMillis));
    }

    assertEquals(List.of(), viewer.resets);
    assertTrue(viewer.hasEverything());
  }

  private static Settings settings() {
    return Settings.of(3).withLanes(1).withRetention(ofSeconds(20), ofMinutes(30));
  }

  private void begin(World fresh) {
    world = fresh.settle();
    var topic = world.topics.getFirst();
    for (int i = 0; i < 12; i++)
      last = ((Outcome.Stored) world.publish(world.machines.getFirst(), topic)).cursor();
    world.runUntil("they expire", () -> world.judge.hasExpired(topic, last.seq()));
  }

  private void replay(Machine machine, int from, int until) {
    for (int count = from; count < until; count++) {
      assertInstanceOf(Page.Events.class, read(machine, count), "after " + count);
      world.runFor(ofSeconds(10));
    }
  }

  private Page read(Machine machine, int count) {
    var after = new Cursor(last.epoch(), last.seq() - 12 + count);
    return read(machine, world.topics.getFirst(), after);
  }

  private Page read(Machine machine, Topic topic, Cursor after) {
    var pages = new ArrayList<Page>();
    var read = new Topics.Read(topic, after, 1, 1, true);
    machine.process.topics.read(read, pages::add);
    assertTrue(world.time.run(ofSeconds(10).toNanos(), () -> !pages.isEmpty()));
    return pages.getFirst();
  }
}
