package lantern.replication.publish;

import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealQuestion;
import lantern.replication.publish.PublishMessage.AskSeals;
import lantern.replication.publish.PublishMessage.GiveSeals;

/** Takes the desk's questions one step towards other homes, and answers those that come here. */
final class SealCourier {
  /** Seals can wait, so they add to no queue that is longer than this. */
  private static final int QUEUED_MAX_BYTES = 256 << 10;

  private final SealDesk desk;
  private final Router router;

  /** A lane of each other home, since all of a home's lanes go the same way. */
  private List<LaneId> destinations = List.of();

  SealCourier(Region own, Topology topology, SealDesk desk, Router router) {
    this.desk = desk;
    this.router = router;
    Predicate<LaneId> isDestination = it -> it.number() == 0 && !it.home().equals(own);
    topology.follow(() -> destinations = topology.lanes().stream().filter(isDestination).toList());
  }

  void tick(long nowNanos) {
    for (var lane : destinations) {
      var seals = desk.of(lane.home());
      if (seals.isQuestionDue(nowNanos)
          && router.next(lane, Proposal.Scope.ANY_WAY, nowNanos) instanceof Router.Next next
          && hasRoom(next.link())) {
        next.link().send(new AskSeals(seals.ask(nowNanos)).encode(), nowNanos);
      }
    }
  }

  void answer(Link link, SealQuestion question, long nowNanos) {
    desk.answer(question, link.peer())
        .filter(_ -> hasRoom(link))
        .ifPresent(answer -> link.send(new GiveSeals(answer).encode(), nowNanos));
  }

  void take(GiveSeals given) {
    desk.take(given.answer());
  }

  static boolean hasRoom(Link link) {
    return link.queuedBytes() <= QUEUED_MAX_BYTES;
  }
}
