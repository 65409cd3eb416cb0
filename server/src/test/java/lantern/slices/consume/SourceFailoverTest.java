package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.slices.message.Fitness;
import org.junit.jupiter.api.Test;

/** When a gateway leaves its replica, and what becomes of its publishes. */
class SourceFailoverTest extends WatchingGateway {
  @Test
  void aStalledSickOrDrainingReplicaIsLeft() {
    first.stalledAtNanos = OptionalLong.of(rig.nowNanos);
    rig.run(550);
    assertSame(second, rig.used());

    first.stalledAtNanos = OptionalLong.empty();
    second.fitness = Fitness.SICK;
    rig.run(4000);
    assertSame(first, rig.used());

    first.fitness = Fitness.NOT_READY;
    rig.run(110);
    assertSame(second, rig.used());
  }

  /** In simulated regions with no fault, a replica's lag swings by this much. */
  @Test
  void theSwingsOfAWellRegionsLagAreNoReasonToWaitLonger() {
    for (int step = 0; step < 100; step++) {
      first.stalledAtNanos = OptionalLong.of(rig.nowNanos - (step % 5) * 45_000_000L);
      second.stalledAtNanos = first.stalledAtNanos;
      rig.run(50);
    }
    second.stalledAtNanos = OptionalLong.empty();
    first.stalledAtNanos = OptionalLong.of(rig.nowNanos);
    rig.run(550);
    assertSame(second, rig.used());
  }

  @Test
  void eachMoveForLagMakesTheNextWaitLonger() {
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 3; i++) {
      var used = rig.used();
      long stalledAtNanos = rig.nowNanos;
      used.stalledAtNanos = OptionalLong.of(stalledAtNanos);
      while (used.equals(rig.used())) rig.run(1);
      waits.add((rig.nowNanos - stalledAtNanos) / 400_000_000);
      used.stalledAtNanos = OptionalLong.empty();
      rig.run(1000);
    }
    assertEquals(List.of(1L, 2L, 4L), waits);

    var frozen = rig.used();
    frozen.isFrozen = true;
    for (int millis = 0; millis < 1200; millis++) {
      rig.run(1);
      assertTrue(rig.gateway.isReady());
    }
    assertNotSame(frozen, rig.used(), "however patient, it leaves a silent replica");
  }

  @Test
  void nothingMovesWhileAllAreAsSlow() {
    var random = new SplittableRandom(1);
    var replicas = List.of(first, second);
    long[] lagMillis = new long[2];
    for (int step = 0; step < 1200; step++) {
      for (int i = 0; i < 2; i++) {
        // Each wanders between one and three times a lag that builds up to a second.
        long least = Math.min(1000, 25L * step);
        lagMillis[i] = Math.clamp(lagMillis[i] + random.nextInt(-200, 201), least, 3 * least);
        replicas.get(i).stalledAtNanos = OptionalLong.of(rig.nowNanos - lagMillis[i] * 1_000_000);
        if (step > 40) replicas.get(i).fitness = Fitness.of(true, (step / 100 + i) % 2 == 0);
      }
      rig.run(50);
    }
    var moves = rig.gateway.report(rig.nowNanos).moves();
    assertEquals(0, moves.values().stream().mapToLong(Long::longValue).sum(), moves.toString());
  }

  @Test
  void butOneThatIsFarSlowerStillIsLeft() {
    for (int step = 0; step < 400 && first.equals(rig.used()); step++) {
      second.stalledAtNanos = OptionalLong.of(rig.nowNanos - 1_000_000_000);
      if (step < 200) first.stalledAtNanos = second.stalledAtNanos;
      rig.run(50);
    }
    assertSame(second, rig.used());
  }

  @Test
  void aSickReplicaIsNotLeftWhileItHasAStormsReads() {
    first.topics.publish(BOARD, 40_000);
    rig.gateway.backlog(9 << 20);
    rig.run(100);
    for (int seq = 0; seq < 40_000; seq += 64) rig.read(BOARD, at(seq), false);
    rig.run(10);
    first.fitness = Fitness.SICK;
    rig.run(8000);
    assertSame(first, rig.used());
    rig.gateway.backlog(-9 << 20);
    rig.run(4000);
    assertSame(second, rig.used());
  }

  @Test
  void aReplicaThatCannotPublishIsLeftOnlyForOneThatCan() {
    first.canPublish = false;
    rig.run(500);
    second.canPublish = false;
    rig.run(5000);
    assertSame(first, rig.used());
    second.canPublish = true;
    rig.run(1200);
    assertSame(second, rig.used());
  }

  @Test
  void aFreshReplicaWhoseLinkIsTooSlowIsLeft() {
    first.bytesPerMilli = 100;
    for (int i = 0; i < 20; i++) {
      byte[] data = noise(20_000);
      first.topics.publish(BOARD, data);
      second.topics.publish(BOARD, data);
      rig.run(50);
    }
    assertSame(second, rig.used());
    assertEquals(20, liveNumbers().size());
  }

  @Test
  void aPublishThatHasLeftIsNeverSentAgainAndOneThatHasNotIs() {
    first.isFrozen = true;
    var left = rig.publish(BOARD);
    second.fitness = Fitness.NOT_READY;
    rig.run(450);
    var held = rig.publish(BOARD);
    second.fitness = Fitness.WELL;
    rig.run(1000);

    assertEquals(List.of(new Outcome.Unknown()), left);
    assertEquals(List.of(new Outcome.Stored(at(1), false)), held);
    assertEquals(1, second.publishes);
  }

  @Test
  void withNoReplicaItIsCutOffAndRefusesAtOnce() {
    first.isFrozen = true;
    second.isFrozen = true;
    first.topics.publish(BOARD, 1);
    var fetched = new boolean[1];
    rig.gateway.fetch(Topic.parse("lisbon/other").orElseThrow(), () -> fetched[0] = true);
    rig.run(1700);
    var outcomes = rig.publish(BOARD);
    rig.run(1);

    assertFalse(rig.gateway.isReady());
    assertTrue(rig.gateway.of(GatewayRig.HOME).cutOff());
    assertEquals(List.of(Outcome.Refused.HOME_UNREACHABLE), outcomes);
    rig.run(1500);
    assertTrue(fetched[0], "a client that waits for a head is let go");
  }
}
