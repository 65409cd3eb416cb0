package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Start;
import lantern.sim.GatewayHost;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway judges a cursor as a replica would have when it arrived, whatever happens next. */
class GatewayCursorTest {
  private static final Start FIRST = new Start.First();

  @AutoClose
  private final World world =
      World.running(Settings.of(1, 3).withLanes(1).withRetention(ofSeconds(6), ofMinutes(30)), 1);

  private final Machine home = world.in(0).getFirst();
  private final List<Machine> replicas = world.in(1);
  private final Topic board = world.topics.get(0);
  private final Topic other = world.topics.get(1);
  private final GatewayHost gateway = world.addGateway(replicas.getFirst().region);
  private long publishedAtNanos;

  @Test
  void aResetThatOvertakesAPageIsNotHiddenUnderItsHead() {
    follow(board);
    publish(board);
    world.wires.path(gateway, gateway.upstream()).extraNanos = ofMillis(20).toNanos();
    var visitor = new Visitor(gateway).ask(board, FIRST);
    world.runFor(ofMillis(10));
    gateway.running().pause();
    var reset = reset(board);
    gateway.running().resume();

    assertEquals(new Visitor.Answer("REQUESTED", reset), visitor.awaitAnswer());
  }

  @Test
  void norIsOneThatTheNextReplicaLacks() {
    follow(board);
    publish(board);
    var behind = isolateASpare();
    var reset = reset(board);
    leaveOnly(behind);

    var answer = new Visitor(gateway).ask(board, FIRST).awaitAnswer();
    assertEquals(new Visitor.Answer("REQUESTED", reset), answer);
  }

  @Test
  void norOneThatCameUnderAHead() {
    world.runFor(ofSeconds(3));
    publish(board);
    var behind = isolateASpare();
    var reset = reset(board);
    follow(board);
    var heal = leaveOnly(behind);
    var visitor = new Visitor(gateway).ask(board, FIRST);
    world.runFor(ofSeconds(1));
    heal.run();

    assertEquals(new Visitor.Answer("REQUESTED", reset), visitor.awaitAnswer());
  }

  @Test
  void aCursorDoesNotAgeBehindAStreamThatOthersHoldUp() {
    follow(other);
    var head = publish(board);
    world.runFor(ofSeconds(4));
    var busyPort = gateway.running().topics().tap(_ -> {});
    busyPort.setBusy(true);
    var visitor = new Visitor(gateway).ask(board, before(head));
    world.runFor(ofSeconds(4));
    busyPort.setBusy(false);

    assertEquals(new Visitor.Answer("SUBSCRIBED", head), visitor.awaitAnswer());
  }

  @Test
  void norWhileItsSessionWaitsForATurn() {
    world.runFor(ofSeconds(3));
    var head = publish(board);
    world.runFor(ofSeconds(4));
    var visitors = List.of(new Visitor(gateway), new Visitor(replicas.getFirst()));
    visitors.forEach(visitor -> visitor.stall().ask(board, before(head)));
    world.runFor(ofSeconds(5));
    assertEquals(1, gateway.report().topics(), "its head is kept meanwhile");
    visitors.forEach(Visitor::resume);

    for (var visitor : visitors) {
      assertEquals(new Visitor.Answer("SUBSCRIBED", head), visitor.awaitAnswer());
    }
    assertEquals("EXPIRED", new Visitor(gateway).ask(board, before(head)).awaitAnswer().kind());
  }

  @Test
  void norAcrossAMove() {
    follow(board);
    var behind = isolateASpare();
    var head = publish(board);
    var heal = leaveOnly(behind);
    world.runFor(ofSeconds(5).minusNanos(world.time.nowNanos() - publishedAtNanos));
    var visitor = new Visitor(gateway).ask(board, before(head));
    world.runFor(ofSeconds(3));
    heal.run();

    assertEquals(new Visitor.Answer("SUBSCRIBED", head), visitor.awaitAnswer());
  }

  @Test
  void norBehindAnotherCursorThatHasExpired() {
    follow(board);
    var first = publish(board);
    world.runFor(ofSeconds(8));
    var head = publish(board);
    world.runFor(ofSeconds(5));
    var old = new Visitor(gateway).ask(board, FIRST);
    var young = new Visitor(gateway).ask(board, new Start.After(first));
    world.wires.path(gateway, gateway.upstream()).extraNanos = ofMillis(20).toNanos();
    world.runFor(ofMillis(10));
    gateway.running().pause();
    world.runFor(ofSeconds(4));
    gateway.running().resume();

    assertEquals("EXPIRED", old.awaitAnswer().kind());
    assertEquals(new Visitor.Answer("SUBSCRIBED", head), young.awaitAnswer());
  }

  @Test
  void aGatewayThatStartedInADeadEpochLeavesItThoughTheHomeIsGone() {
    world.runFor(ofSeconds(3));
    var backup = home.snapshot();
    var dead = publish(board);
    var stale = isolateASpare();
    gateway.kill(false);
    world.judge.excuseLoss(home.region);
    home.restore(backup).start();
    world.runFor(ofSeconds(10));
    var present = publish(board);
    assertNotEquals(dead.epoch(), present.epoch());
    home.kill();
    world.runFor(ofSeconds(1));

    var heal = world.cut(List.of(gateway), allBut(stale));
    gateway.start();
    var viewer = world.view(List.of(board), List.of(gateway));
    world.runUntil("it serves the dead epoch", () -> viewer.seq(board) == dead.seq());
    heal.run();
    world.runUntil("it has moved", () -> allBut(stale).contains(gateway.upstream()));
    world.runFor(ofSeconds(1));

    var answer = new Visitor(gateway).ask(board, new Start.After(present)).awaitAnswer();
    assertEquals(new Visitor.Answer("SUBSCRIBED", present), answer);
  }

  private static Start before(Cursor event) {
    return new Start.After(new Cursor(event.epoch(), event.seq() - 1));
  }

  private void follow(Topic topic) {
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.runFor(ofSeconds(3)).runUntil("it is subscribed", viewer::hasEverything);
  }

  private Cursor publish(Topic topic) {
    return arrived(world.publish(home, topic));
  }

  private Cursor reset(Topic topic) {
    var draft = world.author.reset(topic, OptionalLong.empty());
    return arrived(world.publish(home, List.of(draft)).getFirst());
  }

  private Cursor arrived(Outcome outcome) {
    publishedAtNanos = world.time.nowNanos();
    world.runFor(ofMillis(400));
    return ((Outcome.Stored) outcome).cursor();
  }

  private List<Machine> allBut(Machine one) {
    return replicas.stream().filter(machine -> !machine.equals(one)).toList();
  }

  /** It stays ready, and hears nothing more. */
  private Machine isolateASpare() {
    var spare = allBut(gateway.upstream()).getFirst();
    world.isolate(List.of(spare));
    world.runFor(ofSeconds(2));
    return spare;
  }

  /** Cuts the gateway off from every other replica, until the result is run. */
  private Runnable leaveOnly(Machine replica) {
    var heal = world.cut(List.of(gateway), allBut(replica));
    world.runUntil("it has moved", () -> replica.equals(gateway.upstream()));
    return heal;
  }
}
