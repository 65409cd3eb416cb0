package lantern.sim.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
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
import lantern.base.admission.Outcome.Stored;
import lantern.base.log.Room;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;
import org.junit.jupiter.api.Test;

/** What a publisher is told. */
class PublishTest {
  private final World world = World.running(Settings.of(3, 3, 3), 1);
  private final Topic topic = world.topics.get(0);
  private final Topic neighbour = world.topics.get(1);
  private final List<Machine> lisbon = world.in(0);
  private final List<Machine> away = world.in(2);
  private int serial;

  private List<Outcome> publish(Draft... drafts) {
    return world.publish(away.getFirst(), List.of(drafts));
  }

  private Draft draft(Topic on, String key) {
    return world.author.draft(on, key, OptionalLong.empty());
  }

  /** In the lane of {@link #topic}. */
  private Stream<Topic> otherProjectsTopics(int count) {
    var lane = topic.lane(world.topology);
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> Topic.parse(lane.home() + "/flood/" + i).orElseThrow())
        .filter(other -> other.lane(world.topology).equals(lane))
        .limit(count);
  }

  private void send(Machine via, Topic on, int bytes, List<Outcome> outcomes) {
    byte[] data = ("large" + serial++ + " ".repeat(bytes)).getBytes(UTF_8);
    var draft = new Draft(on, data, null, OptionalLong.empty());
    world.author.publish(via, List.of(draft), outcomes::addAll);
  }

  @Test
  void aKeyThatOneRequestHasTwiceIsStoredOnce() {
    var outcomes = publish(draft(topic, "twice"), draft(topic, "twice"));

    var first = assertInstanceOf(Stored.class, outcomes.getFirst());
    assertEquals(first.cursor(), assertInstanceOf(Stored.class, outcomes.getLast()).cursor());
  }

  @Test
  void oneWrongNumberStopsItsTopicAndNoOther() {
    var first = assertInstanceOf(Stored.class, publish(draft(topic, "old")).getFirst());
    long head = first.cursor().seq();
    var outcomes =
        publish(
            draft(topic, "new"),
            draft(topic, "new"),
            draft(topic, "old"),
            draft(neighbour, "new"),
            world.author.draft(topic, null, OptionalLong.of(head + 1)));

    var wrong = new Outcome.WrongSeq(head);
    assertEquals(List.of(wrong, wrong), outcomes.subList(0, 2));
    assertEquals(new Stored(first.cursor(), true, 0), outcomes.get(2));
    assertInstanceOf(Stored.class, outcomes.get(3));
    assertEquals(wrong, outcomes.get(4));
    var again = assertInstanceOf(Stored.class, publish(draft(topic, "new")).getFirst());
    assertEquals(List.of(head + 1, false), List.of(again.cursor().seq(), again.duplicate()));
  }

  @Test
  void aPublishFindsItsWayRoundACutLink() {
    world.cut(lisbon, away);
    world.runFor(ofMillis(700));
    assertInstanceOf(Stored.class, world.publish(away.getFirst(), topic));
  }

  @Test
  void aLostHomeIsRefusedAtOnceFromTwoSecondsOn() {
    lisbon.subList(1, 3).forEach(Machine::cutPower);
    world.runFor(ofSeconds(2));
    for (var via : world.machines.stream().filter(Machine::isUp).toList()) {
      long askedAtNanos = world.time.nowNanos();
      assertEquals(Refused.HOME_UNREACHABLE, world.publish(via, topic));
      assertTrue(world.time.nowNanos() - askedAtNanos < ofMillis(50).toNanos(), via + " waited");
    }
  }

  @Test
  void aLostAnswerIsUnknownAndItsRetryADuplicate() {
    Runnable mend = world.cutOneWay(lisbon, world.machines.subList(3, 9));
    assertInstanceOf(Outcome.Unknown.class, publish(draft(topic, "once")).getFirst());
    mend.run();
    world.settle();
    assertTrue(
        assertInstanceOf(Stored.class, publish(draft(topic, "once")).getFirst()).duplicate());
  }

  @Test
  void aPublishThatWasHeldUpDoesNotLandLate() {
    long head = world.judge.head(topic);
    lisbon.forEach(machine -> machine.process.pause());
    assertInstanceOf(Outcome.Unknown.class, world.publish(away.getFirst(), topic));
    world.runFor(ofSeconds(5));
    lisbon.forEach(machine -> machine.process.resume());
    assertEquals(head, world.runFor(ofSeconds(5)).judge.head(topic));
  }

  @Test
  void aResetMovesTheNumbersOnButNeverBack() {
    var viewer = world.view(List.of(topic), List.of(away.getLast()));
    world.settle();
    var outcomes = publish(world.author.reset(topic, OptionalLong.of(100)), draft(topic, null));
    assertEquals(101, assertInstanceOf(Stored.class, outcomes.getLast()).cursor().seq());
    assertEquals(
        List.of(new Outcome.WrongSeq(101)),
        publish(world.author.reset(topic, OptionalLong.of(101))));
    world.runUntil("the viewer is told", viewer::hasEverything);
    assertEquals(
        List.of(Frame.Reason.REQUESTED), viewer.resets.stream().map(Frame.Reset::reason).toList());
  }

  @Test
  void withoutTheGrantAResetTakesOnlyTheNextNumber() {
    long head =
        assertInstanceOf(Stored.class, publish(draft(topic, null)).getFirst()).cursor().seq();
    var leap = Draft.reset(topic, "leap".getBytes(UTF_8), OptionalLong.of(Draft.MAX_RESET_SEQ));
    var refused = Refused.MAY_NOT_SKIP;
    assertEquals(List.of(refused, refused), publish(draft(topic, null), leap));

    var next = Draft.reset(topic, "next".getBytes(UTF_8), OptionalLong.of(head + 2));
    var outcomes = publish(draft(topic, null), next);
    assertEquals(head + 2, assertInstanceOf(Stored.class, outcomes.getLast()).cursor().seq());
  }

  @Test
  void aQuietProjectPassesAnothersBacklog() {
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    var flood = new ArrayList<Outcome>();
    otherProjectsTopics(700).forEach(other -> send(leader, other, 100_000, flood));
    var storedBefore = new ArrayList<Long>();
    world.author.publish(
        leader,
        List.of(draft(topic, null)),
        outcomes -> {
          assertInstanceOf(Stored.class, outcomes.getFirst());
          storedBefore.add(flood.stream().filter(Stored.class::isInstance).count());
        });
    world.runUntil("the quiet project is answered", () -> !storedBefore.isEmpty());
    assertTrue(storedBefore.getFirst() < 10, storedBefore + " of the flood went first");
    assertTrue(flood.contains(Refused.OVERLOADED));
  }

  @Test
  void aFloodedTopicIsRefusedAndItsNeighbourIsNot() {
    var flood = new ArrayList<Outcome>();
    for (int i = 0; i < 60; i++) {
      byte[] data = (i + " ".repeat(250_000)).getBytes(UTF_8);
      var draft = new Draft(topic, data, null, OptionalLong.empty());
      world.author.publish(lisbon.getFirst(), List.of(draft), flood::addAll);
    }
    assertInstanceOf(Stored.class, world.publish(lisbon.getFirst(), neighbour));
    assertInstanceOf(Stored.class, flood.getFirst());
    assertTrue(Collections.frequency(flood, Refused.OVERLOADED) > 20);
  }

  @Test
  void aQuietProjectsLargeEventsAreNotRefusedForAnothersBacklog() {
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    otherProjectsTopics(150).forEach(other -> send(leader, other, 100_000, new ArrayList<>()));
    var quiet = new ArrayList<Outcome>();
    for (int i = 0; i < 3; i++) send(leader, topic, 200_000, quiet);
    world.runFor(ofSeconds(1));
    assertEquals(3, quiet.stream().filter(Stored.class::isInstance).count(), quiet.toString());
  }

  @Test
  void shortDisksRefuseTheProjectThatStoresMostHoweverItIsSpread() {
    lisbon.forEach(machine -> machine.room = Room.SHORT);
    world.runFor(ofSeconds(1));
    var flood = new ArrayList<Outcome>();
    var quiet = new ArrayList<Outcome>();
    otherProjectsTopics(300).forEach(other -> send(lisbon.getFirst(), other, 3000, flood));
    for (int i = 0; i < 5; i++) send(lisbon.getFirst(), topic, 3000, quiet);
    world.runFor(ofSeconds(1));
    assertEquals(5, quiet.stream().filter(Stored.class::isInstance).count(), quiet.toString());
    assertTrue(Collections.frequency(flood, Refused.NO_DISK_SPACE) > 250);
  }

  @Test
  void aHomeWithNoRoomForTopicsRefusesOnlyNewOnes() {
    assertInstanceOf(Stored.class, publish(draft(topic, "first")).getFirst());
    world.indexLimits = new IndexLimits(1 << 20, 0, 1 << 20, 1 << 20, 1);
    for (var machine : lisbon) {
      machine.kill();
      machine.start();
    }
    world.runFor(ofSeconds(5));

    var outcomes = publish(draft(topic, "second"), draft(neighbour, "first"));
    assertInstanceOf(Stored.class, outcomes.getFirst());
    assertEquals(Refused.TOO_MANY_TOPICS, outcomes.getLast());
  }

  @Test
  void aFullMajorityOfTheHomeRefusesPublishesUntilThereIsRoom() {
    lisbon.getFirst().room = Room.FULL;
    assertInstanceOf(Stored.class, world.runFor(ofSeconds(2)).publish(lisbon.getFirst(), topic));
    lisbon.getFirst().room = Room.PLENTY;

    lisbon.subList(0, 2).forEach(machine -> machine.room = Room.FULL);
    assertEquals(
        Refused.NO_DISK_SPACE, world.runFor(ofSeconds(3)).publish(lisbon.getLast(), topic));
    lisbon.forEach(machine -> machine.room = Room.PLENTY);
    assertInstanceOf(Stored.class, world.runFor(ofSeconds(3)).publish(lisbon.getLast(), topic));
  }

  @Test
  void anotherRegionsDisksNeverStopAHome() {
    var viewer = world.view(List.of(topic), List.of(away.getLast()));
    world.settle();
    away.get(0).kill();
    away.get(1).room = Room.FULL;
    assertInstanceOf(Stored.class, world.runFor(ofSeconds(3)).publish(lisbon.getLast(), topic));
    world.runUntil("the replica with room serves it", viewer::hasEverything);
    assertEquals(List.of(), away.get(1).process.report().relay().feeds());

    away.getLast().room = Room.FULL;
    assertInstanceOf(Stored.class, world.runFor(ofSeconds(3)).publish(lisbon.getLast(), topic));
  }
}
