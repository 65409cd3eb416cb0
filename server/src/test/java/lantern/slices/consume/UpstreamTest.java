package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.base.log.Testimony;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Change;
import lantern.base.topic.Topics.Page;
import lantern.slices.message.Fitness;
import org.junit.jupiter.api.Test;

/** A gateway's stream: its heads, positions, epochs and lag. */
class UpstreamTest extends WatchingGateway {
  @Test
  void aReplicaThatIsBehindRepeatsNothingAndLowersNoHead() {
    second.stalledAtNanos = OptionalLong.of(rig.nowNanos);
    second.topics.publish(BOARD, 1);
    first.topics.publish(BOARD, 3);
    rig.run(100);
    first.kill();
    rig.run(100);
    var held = rig.read(BOARD, at(0), false);
    var lacking = rig.read(BOARD, at(1), false);
    rig.run(10);

    assertEquals(at(3), assertInstanceOf(Page.Events.class, held.getFirst()).head());
    assertEquals(List.of(new Page.Unavailable()), lacking);
    second.topics.publish(BOARD, 3);
    rig.run(10);
    assertEquals(List.of(1L, 2L, 3L, 4L), liveNumbers());
  }

  @Test
  void aReplicaThatIsAheadSendsWhatTheGatewayLacksWithNoRead() {
    second.topics.publish(BOARD, 3);
    second.topics.inMemoryFrom = 4;
    first.kill();
    rig.run(100);
    assertEquals(List.of(1L, 2L, 3L), liveNumbers());
    assertEquals(0, second.topics.reads());
  }

  @Test
  void aQuietTopicThatIsWatchedOnAReplicaThatIsBehindMissesNothing() {
    first.topics.publish(QUIET, 1);
    first.topics.publish(BOARD, 1);
    rig.run(100);
    first.kill();
    rig.run(100);
    assertEquals(at(0), rig.watch(QUIET));
    second.topics.publish(QUIET, 1);
    second.topics.publish(BOARD, 1);
    rig.run(100);
    assertEquals(Optional.of(at(1)), rig.gateway.head(QUIET));
    assertEquals(List.of(1L, 1L), liveNumbers());
  }

  @Test
  void norDoesItIfTheGatewayMovesOnAtOnce() {
    first.topics.publish(QUIET, 1);
    first.topics.publish(BOARD, 1);
    rig.run(100);
    first.fitness = Fitness.NOT_READY;
    rig.run(500);
    assertEquals(at(0), rig.watch(QUIET));
    second.kill();
    first.fitness = Fitness.WELL;
    rig.run(3000);
    assertEquals(Optional.of(at(1)), rig.gateway.head(QUIET));
  }

  @Test
  void aTopicThatIsWatchedWhileTheGatewayLagsStartsAtTheReplicasHead() {
    second.kill();
    first.bytesPerMilli = 50_000;
    first.topics.publish(QUIET, 1);
    for (int i = 0; i < 100; i++) first.topics.publish(BOARD, noise(100_000));
    first.topics.publish(QUIET, 1);
    assertEquals(at(2), rig.watch(QUIET));
    assertTrue(rig.gateway.head(BOARD).orElseThrow().seq() < 100);
    first.topics.publish(QUIET, 1);
    rig.run(1000);
    assertEquals(101, liveNumbers().size());
    assertEquals(3, liveNumbers().getLast());
  }

  @Test
  void aPositionThatHasExpiredShowsAsAJump() {
    second.topics.publish(BOARD, 2);
    second.topics.expireAll(BOARD);
    first.kill();
    rig.run(100);
    assertEquals(List.of(new Change.Jumped(BOARD, at(2))), rig.changes);
  }

  @Test
  void soDoesOneBeforeADamagedEntry() {
    first.topics.damagedPosition = 2;
    first.topics.publish(BOARD, 2);
    rig.run(100);
    assertEquals(List.of(new Change.Jumped(BOARD, at(2))), rig.changes);
  }

  @Test
  void soDoesOneWithAnotherChainHash() {
    first.topics.publish(QUIET, 1);
    second.topics.publish(BOARD, 2);
    rig.run(100);
    first.kill();
    assertJumpsOnceTheHomeHasHadItsSay(at(2));
  }

  @Test
  void thoughNoLaterEventShowsAGap() {
    first.topics.publish(QUIET, 1);
    second.topics.publish(BOARD, 1);
    second.topics.publish(QUIET, 1);
    rig.run(100);
    first.kill();
    assertJumpsOnceTheHomeHasHadItsSay(at(1));
  }

  private void assertJumpsOnceTheHomeHasHadItsSay(Cursor head) {
    rig.run(1900);
    assertEquals(List.of(), rig.changes);
    rig.run(400);
    assertEquals(List.of(new Change.Jumped(BOARD, head)), rig.changes);
  }

  /** A gateway of 0.6.0 keeps no evidence of its own. */
  @Test
  void theReplicaItselfThenDisputesTheEpoch() {
    first.topics.publish(QUIET, 1);
    second.topics.publish(BOARD, 1);
    rig.run(100);
    first.kill();
    rig.run(200);

    assertTrue(second.testimonies.stream().anyMatch(Testimony.Missed.class::isInstance));
  }

  @Test
  void soDoesARequestedReset() {
    first.topics.reset(BOARD, 70);
    rig.run(100);
    assertEquals(List.of(new Change.Jumped(BOARD, at(70))), rig.changes);
  }

  @Test
  void aReplicaStillInTheOldEpochResetsNobody() {
    second.stalledAtNanos = OptionalLong.of(rig.nowNanos);
    rig.run(10);
    first.topics.loseHistory();
    first.topics.publish(BOARD, 1);
    rig.run(1100);
    var renewed = first.topics.headOf(BOARD);
    rig.changes.clear();
    first.kill();
    rig.run(3000);
    var pages = rig.read(BOARD, new Cursor(renewed.epoch(), 0), false);
    rig.run(10);

    assertEquals(List.of(), rig.changes);
    assertEquals(List.of(new Page.Unavailable()), pages);
    second.topics.loseHistory();
    second.topics.publish(BOARD, 2);
    rig.run(100);
    assertEquals(List.of(2L), liveNumbers());
    assertEquals(Optional.of(second.topics.headOf(BOARD)), rig.gateway.head(BOARD));
  }

  @Test
  void norDoesASpareThatDroppedTheLaneSinceItsLastReport() {
    for (int phaseMillis = 0; phaseMillis < 50; phaseMillis += 7) {
      var rig = new GatewayRig();
      rig.watch(BOARD);
      rig.run(1000 + phaseMillis);
      rig.first.kill();
      rig.second.stalledAtNanos = OptionalLong.of(0);
      rig.second.topics.loseHistory();
      rig.run(1000);

      assertEquals(List.of(), rig.changes);
    }
  }

  @Test
  void norDoesOneThatPassesThroughAnotherWhileItFetchesALaneAgain() {
    second.kill();
    rig.run(100);
    first.stalledAtNanos = OptionalLong.of(0);
    first.topics.loseHistory();
    rig.run(3000);

    assertEquals(List.of(), rig.changes);
  }

  @Test
  void aReplicaInALaterEpochIsBelieved() {
    rig.run(100);
    second.topics.loseHistory();
    first.kill();
    rig.run(100);

    assertEquals(List.of(new Change.Jumped(BOARD, second.topics.headOf(BOARD))), rig.changes);
  }

  @Test
  void theLagGrowsWhileTheNewReplicaCannotWatchATopic() {
    second.topics.setAvailable(false);
    long lostAtNanos = rig.nowNanos;
    first.kill();
    rig.run(3000);

    assertTrue(asOfNanos() <= lostAtNanos);
    second.topics.setAvailable(true);
    rig.run(1100);
    assertTrue(rig.nowNanos - asOfNanos() < 100e6);
  }

  @Test
  void theLagGrowsWhileARestartLeavesAHeadUnanswered() {
    second.watches.count(GatewayRig.MAX_TOPICS);
    long lostAtNanos = rig.nowNanos;
    first.kill();
    second.topics.publish(BOARD, 1);
    rig.run(3000);
    assertTrue(asOfNanos() <= lostAtNanos);
    second.watches.count(-GatewayRig.MAX_TOPICS);
    rig.run(1100);
    assertEquals(List.of(new Change.Jumped(BOARD, at(1))), rig.changes);
    assertTrue(rig.nowNanos - asOfNanos() < 100e6);
  }

  @Test
  void aReplicaThatIsFullForNewTopicsTakesThoseThatAGatewayBrings() {
    second.watches.count(GatewayRig.MAX_TOPICS / 3);
    second.topics.publish(BOARD, 1);
    first.kill();
    rig.run(100);
    assertEquals(List.of(1L), liveNumbers());
    assertThrows(NoSuchElementException.class, () -> rig.watch(QUIET));
  }

  @Test
  void aGatewayThatHasLeftTakesNoRoom() {
    first.watches.count(GatewayRig.MAX_TOPICS / 3 - 1);
    assertFalse(first.watches.hasRoom(false));
    first.fitness = Fitness.NOT_READY;
    rig.run(300);
    assertTrue(first.watches.hasRoom(false));
  }

  @Test
  void aPortThatIsBusyIsGivenNothingUntilItIsNot() {
    rig.setPortBusy(true);
    first.topics.publish(BOARD, 2);
    rig.run(100);
    assertEquals(List.of(), liveNumbers());
    rig.setPortBusy(false);
    rig.run(5);
    assertEquals(List.of(1L, 2L), liveNumbers());
  }

  @Test
  void aPortThatStaysBusyPutsItsOtherClientsNoMoreThanASecondBehind() {
    rig.setPortBusy(true);
    for (int i = 0; i < 100; i++) {
      first.topics.publish(BOARD, noise(100_000));
      rig.run(100);
      assertTrue(rig.nowNanos - asOfNanos() < 1.2e9);
    }
    assertTrue(liveNumbers().size() >= 88);
  }

  @Test
  void aBacklogOfAnyAgeStillWaitsForABusyPort() {
    second.kill();
    rig.isPortStuck = true;
    for (int i = 0; i < 100; i++) first.topics.publish(BOARD, noise(100_000));
    rig.run(5000);
    rig.isPortStuck = false;
    rig.setPortBusy(true);
    rig.run(1);
    int taken = liveNumbers().size();
    rig.run(500);
    assertEquals(taken, liveNumbers().size());
  }

  @Test
  void aPortThatIsStuckLagsAndThenGetsEveryEventWithNoRead() {
    rig.isPortStuck = true;
    long stuckAtNanos = rig.nowNanos;
    for (int i = 0; i < 300; i++) first.topics.publish(BOARD, noise(100_000));
    rig.run(5000);
    assertTrue(asOfNanos() <= stuckAtNanos);
    assertTrue(first.sentBytes < 8 << 20, "of 30 MB it was sent " + first.sentBytes);
    rig.isPortStuck = false;
    rig.run(500);
    assertEquals(300, liveNumbers().size());
    assertSame(first, rig.used());
  }

  @Test
  void aSlowLinkHoldsNoBacklogAtTheReplicaAndHidesNoLag() {
    second.kill();
    first.bytesPerMilli = 5000;
    long mostQueued = 0;
    long lastAtNanos = 0;
    for (int i = 0; i < 400; i++) {
      first.topics.publish(BOARD, noise(100_000));
      lastAtNanos = rig.nowNanos;
      rig.run(1);
      mostQueued = Math.max(mostQueued, first.queuedBytes());
    }
    for (int i = 0; i < 9000 && !rig.gateway.head(BOARD).equals(Optional.of(at(400))); i++) {
      assertTrue(asOfNanos() <= lastAtNanos);
      rig.run(1);
    }

    assertEquals(Optional.of(at(400)), rig.gateway.head(BOARD));
    assertTrue(mostQueued < 3 << 20, "of 40 MB it held " + mostQueued);
    assertEquals(400, liveNumbers().size());
  }

  @Test
  void liveEventsOvertakeAStormOfWatches() {
    first.watches.count(-100_000);
    int[] answered = {0};
    for (int i = 0; i < 50_000; i++) {
      rig.gateway.fetch(Topic.parse("lisbon/" + i).orElseThrow(), () -> answered[0]++);
    }
    rig.run(2);
    first.topics.publish(BOARD, 1);
    rig.run(3);
    assertEquals(List.of(1L), liveNumbers());
    assertTrue(answered[0] < 25_000);
    rig.run(100);
    assertEquals(50_000, answered[0]);
  }

  @Test
  void aTopicThatNobodyWatchesStopsComing() {
    rig.unwatch(BOARD);
    rig.run(2100);
    long sentBytes = first.sentBytes;
    first.topics.publish(BOARD, noise(100_000));
    rig.run(10);

    assertTrue(first.sentBytes - sentBytes < 1000);
    assertEquals(at(1), rig.watch(BOARD));
  }

  @Test
  void aHeadDoesNotOvertakeTheNewsOfItsEpoch() {
    rig.setPortBusy(true);
    first.topics.loseHistory();
    first.topics.publish(QUIET, 1);
    rig.run(200);
    rig.gateway.fetch(QUIET, () -> {});
    rig.run(100);
    assertEquals(Optional.empty(), rig.gateway.head(QUIET));
    rig.setPortBusy(false);
    rig.run(10);
    assertEquals(Optional.of(first.topics.headOf(QUIET)), rig.gateway.head(QUIET));
  }
}
