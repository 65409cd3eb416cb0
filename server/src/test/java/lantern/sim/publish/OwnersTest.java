package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Owned;
import lantern.base.admission.Outcome.Stored;
import lantern.base.admission.Outcome.WrongSeq;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;
import lantern.edge.delivery.Claim;
import lantern.edge.delivery.Start;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Who may publish to a topic. The publishes come from another region. */
class OwnersTest {
  private static final Writer OUTBOX = Writer.named("outbox");
  private static final Writer RIVAL = Writer.named("rival");

  @AutoClose
  private final World world =
      World.running(Settings.of(3, 1).withLanes(1).withRetention(ofSeconds(2), ofMinutes(30)), 1);

  private final List<Machine> home = world.in(0);
  private final Topic topic = Topic.parse(home.getFirst().region + "/board").orElseThrow();

  private Draft event(Writer writer) {
    return world.author.draft(topic).by(writer);
  }

  private Draft reset(Writer writer) {
    return world.author.reset(topic, OptionalLong.empty()).by(writer);
  }

  private Draft misnumbered(Writer writer) {
    return world.author.draft(topic, null, OptionalLong.of(99)).by(writer);
  }

  private Outcome publish(Draft... drafts) {
    return world.publish(world.in(1).getFirst(), List.of(drafts)).getFirst();
  }

  private long store(Draft... drafts) {
    return assertInstanceOf(Stored.class, publish(drafts)).cursor().seq();
  }

  @Test
  void onlyTheOwnerWritesUntilAResetTakesTheTopicOrFreesIt() {
    store(event(Writer.NONE));
    assertEquals(2, store(event(OUTBOX)));
    for (var draft : List.of(event(Writer.NONE), event(RIVAL), reset(Writer.NONE))) {
      assertEquals(new Owned(2), publish(draft));
    }

    assertEquals(3, store(reset(RIVAL), event(RIVAL)));
    assertEquals(new Owned(4), publish(event(OUTBOX)));

    store(reset(Writer.ANYONE));
    assertEquals(6, store(event(Writer.NONE)));
    store(event(OUTBOX));
    assertEquals(new Owned(7), publish(event(RIVAL)));
  }

  @Test
  void aWrongNumberClaimsOnlyATopicThatHasNoOwner() {
    store(event(Writer.NONE));
    assertEquals(new WrongSeq(1), publish(misnumbered(OUTBOX)));
    assertEquals(new Owned(1), publish(event(Writer.NONE)));
    assertEquals(new Owned(1), publish(misnumbered(RIVAL)));

    var late = world.author.reset(topic, OptionalLong.of(1)).by(RIVAL);
    assertEquals(new WrongSeq(1), publish(late));
    assertEquals(2, store(event(OUTBOX)));
  }

  @Test
  void aSubscriberIsToldWhichEventsCameBeforeTheOwner() {
    var gateway = world.addGateway(home.getFirst().region);
    world.runUntil("it is ready", () -> gateway.running() != null && gateway.running().isReady());
    store(event(Writer.NONE), event(Writer.NONE));
    assertOwnedAfter(OptionalLong.empty());

    assertEquals(new WrongSeq(2), publish(misnumbered(OUTBOX)));
    assertOwnedAfter(OptionalLong.of(2));
    store(event(OUTBOX));
    assertOwnedAfter(OptionalLong.of(2));

    store(reset(Writer.ANYONE));
    assertOwnedAfter(OptionalLong.empty());
    store(event(Writer.NONE), event(OUTBOX));
    assertOwnedAfter(OptionalLong.of(5));
  }

  @Test
  void evenIfOneBatchFreesTheTopicAndGivesItBack() {
    store(event(OUTBOX));
    assertOwnedAfter(OptionalLong.of(0));

    store(reset(Writer.ANYONE), event(Writer.NONE), event(OUTBOX));
    assertOwnedAfter(OptionalLong.of(3));
  }

  private void assertOwnedAfter(OptionalLong seq) {
    world.runFor(ofMillis(900));
    for (var host : world.hosts()) {
      var visitor = new Visitor(host).ask(topic, new Start.Latest().withClaim(true));
      visitor.awaitAnswer();
      assertEquals(new Claim(seq), visitor.claim, host.toString());
    }
  }

  @Test
  void aRequestThatIsRefusedTakesNothingOver() {
    store(event(OUTBOX));
    assertEquals(new Owned(1), publish(reset(RIVAL), event(OUTBOX)));
    assertEquals(2, store(event(OUTBOX)));
  }

  @Test
  void aRetryIsStillADuplicateAfterTheTopicWasTakenOver() {
    long first = store(world.author.draft(topic, "k", OptionalLong.empty()).by(OUTBOX));
    store(reset(RIVAL));
    assertEquals(first, store(world.author.draft(topic, "k", OptionalLong.empty()).by(OUTBOX)));
  }

  @Test
  void anOwnerOutlivesItsEventsEveryDiskAndAPowerCut() {
    store(event(OUTBOX));
    var lane = topic.lane(world.topology);
    long position = world.judge.newest(topic).event(topic, 1).position();
    world.runFor(ofSeconds(60));
    assertTrue(home.getFirst().logs.get(lane).firstPosition() > position, "it is trimmed");
    for (var machine : home) {
      machine.wipe();
      world.settle().runFor(ofSeconds(3));
    }
    home.forEach(Machine::cutPower);
    world.settle();

    assertEquals(new Owned(1), publish(event(Writer.NONE)));
    assertEquals(2, store(event(OUTBOX)));
    assertOwnedAfter(OptionalLong.of(0));
  }
}
