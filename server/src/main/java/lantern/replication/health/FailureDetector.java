package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.base.peer.Mesh;

/**
 * Says what a neighbour's silence means, and how often each neighbour must be spoken to. A replica
 * asks for a fast beat only from those that it depends on. When one of them is late it turns alert,
 * and asks everyone, so that it knows who else has gone by the time it gives that one up.
 */
final class FailureDetector implements Mesh.Liveness {
  /** The beat on a link whose other end rests. */
  static final long REST_NANOS = SECONDS.toNanos(2);

  /** Just over the longest gap in the fast beat. */
  static final long LATE_NANOS = MILLISECONDS.toNanos(150);

  /** A puller that hears too few stops at the first, before it is replaced at the second. */
  static final long OVERDUE_NANOS = MILLISECONDS.toNanos(240);

  static final long SILENT_NANOS = MILLISECONDS.toNanos(400);

  /** The fast beat needs only one of a neighbour's connections. Each other is used this often. */
  private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(450);

  private static final long DEAD_NANOS = MILLISECONDS.toNanos(1500);

  private static final class Watch {
    Attention theirs = Attention.ALERT;
    long neededUntilNanos = Long.MIN_VALUE;
    boolean isWatched = true;

    /** While it is watched, the silence from this time on counts in full. */
    long sinceNanos;

    Watch(long nowNanos) {
      sinceNanos = nowNanos;
    }
  }

  private final LongUnaryOperator graceNanos;
  private final ToLongFunction<ReplicaId> queuedNanos;
  private final Map<ReplicaId, Watch> watches = new LinkedHashMap<>();
  private long alertUntilNanos = Long.MIN_VALUE;
  private long alertsHeard;

  /**
   * @param graceNanos given the time, how much longer than usual a silence must be to count
   * @param queuedNanos how long a neighbour's bytes queue. All its connections share that wait
   */
  FailureDetector(LongUnaryOperator graceNanos, ToLongFunction<ReplicaId> queuedNanos) {
    this.queuedNanos = queuedNanos;
    this.graceNanos = graceNanos;
  }

  void list(List<ReplicaId> ids, long nowNanos) {
    watches.keySet().retainAll(ids);
    ids.forEach(id -> watches.computeIfAbsent(id, _ -> new Watch(nowNanos)));
  }

  /** Something here depends on that neighbour. That lapses unless it is said again. */
  void need(ReplicaId id, long nowNanos) {
    if (watches.get(id) instanceof Watch watch) watch.neededUntilNanos = nowNanos + REST_NANOS;
  }

  /** So does this. */
  void alert(long nowNanos) {
    alertUntilNanos = nowNanos + REST_NANOS;
  }

  boolean isNeeded(ReplicaId id, long nowNanos) {
    return watches.get(id) instanceof Watch watch && nowNanos < watch.neededUntilNanos;
  }

  boolean isWatched(ReplicaId id) {
    return watches.get(id) instanceof Watch watch && watch.isWatched;
  }

  /**
   * Settles what to ask of a neighbour now. One that is late stays watched, or resting would excuse
   * its silence.
   */
  Attention attend(ReplicaId id, boolean isLate, long nowNanos) {
    boolean isAlert = nowNanos < alertUntilNanos;
    boolean isWatched = isAlert || isLate || isNeeded(id, nowNanos);
    if (watches.get(id) instanceof Watch watch) {
      // If it does not answer, it probably fell silent with the one that was late.
      if (!watch.isWatched) watch.sinceNanos = nowNanos - (isAlert ? LATE_NANOS : 0);
      watch.isWatched = isWatched;
    }
    if (isAlert) return Attention.ALERT;
    return isWatched ? Attention.WATCHING : Attention.RESTING;
  }

  void noteTheirs(ReplicaId id, Attention theirs) {
    if (!(watches.get(id) instanceof Watch watch)) return;
    if (theirs == Attention.ALERT && watch.theirs != theirs) alertsHeard++;
    watch.theirs = theirs;
  }

  Attention theirs(ReplicaId id) {
    return watches.get(id) instanceof Watch watch ? watch.theirs : Attention.ALERT;
  }

  long alertsHeard() {
    return alertsHeard;
  }

  @Override
  public long silenceNanos(Link link, long nowNanos) {
    long restedNanos = 0;
    if (link.isUp() && watches.get(link.peer()) instanceof Watch watch)
      restedNanos = (watch.isWatched ? watch.sinceNanos : nowNanos) - link.heardAtNanos();
    return link.silenceNanos(nowNanos) - Math.clamp(restedNanos, 0, REST_NANOS);
  }

  @Override
  public boolean isDead(Link link, long nowNanos) {
    return link.silenceNanos(nowNanos) > DEAD_NANOS
        && silenceNanos(link, nowNanos)
            > DEAD_NANOS + graceNanos.applyAsLong(nowNanos) + queuedNanos.applyAsLong(link.peer());
  }

  @Override
  public long keepAliveNanos(ReplicaId id) {
    return theirs(id) == Attention.RESTING ? REST_NANOS : KEEP_ALIVE_NANOS;
  }
}
