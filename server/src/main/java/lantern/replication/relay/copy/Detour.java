package lantern.replication.relay.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayMessage.AskPosition;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import org.jspecify.annotations.Nullable;

/**
 * While a copy is late, asks other keepers how far they are, and for a while copies from one that
 * is ahead. Its answer must overtake the copy. So nothing moves if the lane is late at every
 * keeper, or if this replica hears everyone late.
 */
final class Detour {
  /** Even an idle lane has entries more often. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(150);

  /** The gap between questions, and the time that the copy has to draw level with an answer. */
  private static final long ASK_NANOS = MILLISECONDS.toNanos(100);

  /** Between moves. Each wastes what is on its way, which is at most a {@link CopyWindow}. */
  private static final long REST_NANOS = SECONDS.toNanos(1);

  private static final long LASTS_NANOS = SECONDS.toNanos(5);

  private record Answer(ReplicaId keeper, long position, long heardAtNanos) {}

  private record Move(ReplicaId usual, ReplicaId to, long atPosition, long atNanos) {}

  private final LocalLane localLane;

  /** The first that the copy has yet to reach. */
  private @Nullable Answer answer;

  private @Nullable Move move;
  private long askAtNanos;

  Detour(LocalLane localLane, long nowNanos) {
    this.localLane = localLane;
    this.askAtNanos = nowNanos;
  }

  /**
   * The keeper to copy from.
   *
   * @param usual the puller, or this replica's forwarder
   * @param keepers those that may be copied from
   * @param copy the one that is under way
   */
  Peer source(Peer usual, Peers keepers, @Nullable CopyReceiver copy, long nowNanos) {
    if (copy == null || copy.staleNanos(nowNanos) < LATE_NANOS || !mayMove(usual, nowNanos)) {
      answer = null;
    } else if (answer == null || localLane.position() >= answer.position) {
      answer = null;
      if (nowNanos >= askAtNanos) ask(keepers.all(), copy, nowNanos);
    } else if (nowNanos - answer.heardAtNanos >= ASK_NANOS) {
      move = new Move(usual.id(), answer.keeper, localLane.position(), nowNanos);
    }
    return move != null
            && move.usual.equals(usual.id())
            && nowNanos - move.atNanos < LASTS_NANOS
            && keepers.get(move.to) instanceof Peer keeper
            && sharesHistory(keeper)
        ? keeper
        : usual;
  }

  void hear(ReplicaId keeper, long position, long nowNanos) {
    if (answer == null) answer = new Answer(keeper, position, nowNanos);
  }

  /**
   * The copy of a backlog or a snapshot always queues. And a move that has brought nothing is the
   * last, so that {@link Copier} has the time to find out a keeper that has more and sends none.
   */
  private boolean mayMove(Peer usual, long nowNanos) {
    boolean isRested =
        move == null
            || (nowNanos - move.atNanos >= REST_NANOS && localLane.position() != move.atPosition);
    return isRested
        && sharesHistory(usual)
        && !localLane.hasBacklog(nowNanos)
        && localLane.lane().index().isWhole();
  }

  /** The clock picks the keeper, so that the questions of several lanes share a write. */
  private void ask(List<Peer> keepers, CopyReceiver copy, long nowNanos) {
    askAtNanos = nowNanos + ASK_NANOS;
    for (int i = 0; i < keepers.size(); i++) {
      var keeper = keepers.get(Math.floorMod(nowNanos / ASK_NANOS + i, keepers.size()));
      if (keeper.status().fitness() == Fitness.FIT
          && sharesHistory(keeper)
          && !keeper.link().equals(copy.link())) {
        new AskPosition(localLane.id()).sendOn(keeper.link(), nowNanos);
        return;
      }
    }
  }

  private boolean sharesHistory(Peer keeper) {
    var status = keeper.status();
    return status.mark().epoch().equals(localLane.mark().epoch()) && !status.disputed();
  }
}
