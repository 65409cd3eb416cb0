package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import lantern.KnownBug;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.Test;

/** A gateway's reads of its replica. */
class SharedReadsTest extends WatchingGateway {
  @Test
  void readersOfOneStretchShareOneRead() {
    first.topics.publish(BOARD, 100);
    rig.run(10);
    var together = IntStream.range(0, 50).mapToObj(seq -> rig.read(BOARD, at(seq), false)).toList();
    rig.run(10);
    var later = rig.read(BOARD, at(90), false);
    rig.run(10);

    assertEquals(1, first.topics.reads());
    for (int seq = 0; seq < 50; seq++) assertEquals(seq + 1, firstNumber(together.get(seq)));
    assertEquals(91, firstNumber(later));
  }

  @Test
  void aSharedPageLetsNoExpiredCursorIn() {
    first.topics.publish(BOARD, 10);
    rig.run(10);
    for (int seq = 0; seq < 10; seq++) rig.read(BOARD, at(seq), true);
    rig.run(10);
    first.topics.expireAll(BOARD);
    var newcomer = rig.read(BOARD, at(2), false);
    var underWay = rig.read(BOARD, at(2), true);
    rig.run(10);

    assertEquals(List.of(new Page.Expired(at(10))), newcomer);
    assertEquals(3, firstNumber(underWay));
    assertEquals(2, first.topics.reads());
  }

  @Test
  @KnownBug("shared-page-serves-an-expired-cursor")
  void norDoesThePageOfCursorsThatCameJustInTime() {
    first.topics.publish(BOARD, 10);
    rig.run(10);
    for (int seq = 0; seq < 10; seq++) rig.read(BOARD, at(seq), false);
    rig.run(10);
    first.topics.expireAll(BOARD);
    var late = rig.read(BOARD, at(2), false);
    rig.run(10);

    assertEquals(List.of(new Page.Expired(at(10))), late);
  }

  @Test
  void pagesWaitWhileThePortHasManyToSendAndLiveEventsDoNot() {
    first.topics.publish(BOARD, 1);
    rig.gateway.backlog(9 << 20);
    rig.run(10);
    var pages = rig.read(BOARD, at(0), true);
    first.topics.publish(BOARD, 1);
    rig.run(100);

    assertEquals(List.of(), pages);
    assertEquals(List.of(1L, 2L), liveNumbers());
    rig.gateway.backlog(-9 << 20);
    rig.run(10);
    assertEquals(1, firstNumber(pages));
  }

  @Test
  void aReadIsAskedAgainOfTheNextReplica() {
    first.topics.publish(BOARD, 2);
    second.topics.publish(BOARD, 2);
    rig.run(10);
    first.isFrozen = true;
    var pages = rig.read(BOARD, at(0), false);
    rig.run(1000);

    assertEquals(1, firstNumber(pages));
  }

  @Test
  void theOnlyReplicaKeepsItsReadsThroughAPause() {
    second.kill();
    first.topics.publish(BOARD, 1);
    rig.run(10);
    first.isFrozen = true;
    var pages = rig.read(BOARD, at(0), false);
    rig.run(3000);
    first.isFrozen = false;
    rig.run(500);
    assertEquals(1, firstNumber(pages));
    var report = rig.gateway.report(rig.nowNanos);
    assertEquals(List.of(), report.spares());
    assertEquals(Set.of(0L), Set.copyOf(report.moves().values()));
  }

  @Test
  void aResumeOvertakesAnotherProjectsReplayAndItsFlood() {
    first.topics.publish(QUIET, 1);
    for (int i = 0; i < 300; i++) first.topics.publish(BOARD, noise(100_000));
    rig.run(500);
    rig.gateway.backlog(9 << 20);
    rig.setPortBusy(true);
    for (int seq = 299; seq >= 0; seq--) rig.read(BOARD, at(seq), true);
    for (int i = 0; i < 100; i++) first.topics.publish(BOARD, noise(100_000));
    rig.run(500);

    rig.gateway.fetch(QUIET, () -> {});
    rig.run(10);
    assertEquals(Optional.of(at(1)), rig.gateway.head(QUIET));
    var pages = rig.read(QUIET, at(0), false);
    rig.run(10);
    assertEquals(1, firstNumber(pages));
  }
}
