package lantern.replication.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.ReplicaId;

/**
 * Remembers the neighbours that keep falling silent without notice. A replica cannot judge that of
 * itself: it forgets when it crashes, and when it is cut off the others seem to have gone. So each
 * heartbeat tells its receiver whether it is distrusted.
 */
final class Absences {
  /** One fault may show as two falls. */
  private static final int FORGIVEN = 2;

  private static final class Falls {
    int count;
    boolean isAway;
    long backAtNanos;
  }

  private final Map<ReplicaId, Falls> falls = new HashMap<>();

  void list(List<ReplicaId> ids) {
    falls.keySet().retainAll(ids);
  }

  void noteFall(ReplicaId id, long nowNanos) {
    var its = falls.computeIfAbsent(id, _ -> new Falls());
    if (nowNanos - its.backAtNanos > 2 * Probation.MAX_NANOS) its.count = 0;
    its.count++;
    its.isAway = true;
  }

  void noteReturn(ReplicaId id, long nowNanos) {
    if (!(falls.get(id) instanceof Falls its) || !its.isAway) return;
    its.isAway = false;
    its.backAtNanos = nowNanos;
  }

  /** This replica hears so few that it may itself be the one that is away. */
  void excuseTheAbsent() {
    for (var its : falls.values()) {
      if (its.isAway) its.count--;
      its.isAway = false;
    }
  }

  boolean isDistrusted(ReplicaId id, long nowNanos) {
    return falls.get(id) instanceof Falls its
        && its.count > FORGIVEN
        && (its.isAway || nowNanos - its.backAtNanos < Probation.nanos(its.count - FORGIVEN - 1));
  }
}
