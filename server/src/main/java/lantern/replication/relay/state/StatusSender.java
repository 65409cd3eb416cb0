package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.replication.health.Attention;
import lantern.replication.health.Health;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.RelayCodec;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayMessage.Status;

/**
 * Tells the neighbours this replica's status. News goes to all of them. Mere progress goes to those
 * who watch it for a duty, and to the rest only as their slow beat. One that is alert gets every
 * status.
 */
final class StatusSender {
  private static final long EVERY_NANOS = MILLISECONDS.toNanos(200);

  /** Among so many, statuses are made half as often. */
  private static final int MANY = 16;

  private final Health health;
  private List<LaneStatus> lanes = List.of();
  private List<?> gist = List.of();
  private long alertsHeard;
  private long dueAtNanos;
  private long allDueAtNanos;

  StatusSender(Health health, long nowNanos) {
    this.health = health;
    announce(nowNanos);
  }

  /** Of the latest status. */
  List<LaneStatus> lanes() {
    return lanes;
  }

  /** Brings the next status forward, for all neighbours. */
  void announce(long nowNanos) {
    dueAtNanos = nowNanos;
    allDueAtNanos = nowNanos;
  }

  /** Returns whether a status was due. */
  boolean sendIfDue(
      List<ReplicaId> ids, Supplier<Status> own, Supplier<List<Region>> clearFrom, long nowNanos) {
    if (ids.isEmpty() || (nowNanos < dueAtNanos && alertsHeard == health.alertsHeard()))
      return false;
    alertsHeard = health.alertsHeard();
    dueAtNanos = nowNanos + (ids.size() < MANY ? 1 : 2) * EVERY_NANOS;
    var status = own.get();
    var clear = clearFrom.get();
    var least = audience(status, clear);
    if (least == Attention.RESTING) allDueAtNanos = nowNanos + Health.REST_NANOS;
    var to = ids.stream().filter(id -> health.attentionOf(id).compareTo(least) >= 0).toList();
    tell(to, status, nowNanos);
    if (!clear.isEmpty()) tell(to, new RelayMessage.Clear(clear), nowNanos);
    return true;
  }

  private void tell(List<ReplicaId> ids, RelayMessage message, long nowNanos) {
    if (ids.isEmpty()) return;
    byte[] bytes = RelayCodec.write(message);
    for (var id : ids) health.copies().send(id, bytes, nowNanos);
  }

  /** Takes the status as the latest, and gives the least attention that earns a neighbour it. */
  private Attention audience(Status status, List<Region> clear) {
    var formerLanes = lanes;
    var formerGist = gist;
    lanes = status.lanes();
    gist =
        List.of(
            status.hearsMajority(),
            status.room(),
            clear,
            lanes.stream().map(StatusSender::gist).toList());
    if (dueAtNanos > allDueAtNanos
        || !gist.equals(formerGist)
        || lanes.stream().anyMatch(StatusSender::tellsOfTrouble)) return Attention.RESTING;
    boolean serves =
        lanes.stream().anyMatch(it -> it.claim() != Claim.NONE || !it.bulletins().isEmpty());
    return serves && !lanes.equals(formerLanes) ? Attention.WATCHING : Attention.ALERT;
  }

  /** What does not change merely because the lane grows. */
  private static List<?> gist(LaneStatus lane) {
    return Arrays.asList(
        lane.lane(),
        lane.mark().epoch(),
        lane.mark().position() == 0,
        lane.fitness(),
        lane.hasSource(),
        lane.turn(),
        lane.claim(),
        lane.puller(),
        lane.disputed(),
        lane.piecesWith(),
        lane.isRefilling(),
        lane.isReplayingExpired(),
        lane.formerEnd());
  }

  private static boolean tellsOfTrouble(LaneStatus lane) {
    return lane.bulletins().stream().anyMatch(it -> it.disputed() || !it.side().isMajority());
  }
}
