package lantern.health;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import lantern.cluster.ReplicaId;
import lantern.health.Heartbeat.State;
import org.jspecify.annotations.Nullable;

/** What the neighbours last said of their health, and what those who are heard add up to. */
final class Neighbours {
  /** One replica in this many may be unready for being behind. */
  private static final int SPARE_ONE_IN = 4;

  private final ReplicaId self;
  private final List<ReplicaId> ids;
  private final Map<ReplicaId, Heartbeat> said = new HashMap<>();
  private final Map<ReplicaId, Heartbeat> heard = new LinkedHashMap<>();
  private int busy;

  /** Worked out again after any news. */
  private @Nullable Waits usual;

  Neighbours(ReplicaId self, List<ReplicaId> ids) {
    this.self = self;
    this.ids = ids;
  }

  List<ReplicaId> ids() {
    return ids;
  }

  void said(ReplicaId id, Heartbeat heartbeat) {
    said.put(id, heartbeat);
    if (heard.replace(id, heartbeat) != null) changed();
  }

  /** Returns whether that is news. */
  boolean setHeard(ReplicaId id, boolean isHeard) {
    if (isHeard == heard.containsKey(id)) return false;
    if (isHeard) heard.put(id, said.getOrDefault(id, Heartbeat.UNHEARD));
    else heard.remove(id);
    changed();
    return true;
  }

  private void changed() {
    usual = null;
    busy = count(Heartbeat::isBusy);
  }

  boolean isAnyHeard() {
    return !heard.isEmpty();
  }

  boolean isAnyWell() {
    return heard.values().stream().anyMatch(it -> it.state() == State.WELL);
  }

  boolean mostAreBusy() {
    return 2 * busy > heard.size();
  }

  int duties(ReplicaId id) {
    return said.getOrDefault(id, Heartbeat.UNHEARD).duties();
  }

  int takingViewers() {
    return count(it -> it.state() == State.WELL || it.state() == State.SICK);
  }

  int behind() {
    return count(it -> it.state() == State.BEHIND);
  }

  /** Of those who are behind, the lowest ids may be unready: a quarter of the region, or one. */
  boolean canSpareThisReplica() {
    long before =
        heard.entrySet().stream()
            .filter(it -> it.getValue().state() == State.BEHIND && it.getKey().compareTo(self) < 0)
            .count();
    return before < Math.max(1, (ids.size() + 1) / SPARE_ONE_IN);
  }

  /**
   * The median waits of those who serve. For lags it is the median of all, and one that does not
   * serve counts as far behind: viewers are sent away only if most replicas would do better.
   */
  Waits usual() {
    if (usual != null) return usual;
    Collection<Waits> serving =
        heard.values().stream()
            .filter(it -> it.state() != State.AWAY)
            .map(Heartbeat::waits)
            .toList();
    var lagNanos = new LinkedHashMap<String, Long>();
    for (var waits : serving) {
      for (String home : waits.lagNanos().keySet()) {
        lagNanos.computeIfAbsent(
            home, _ -> median(serving.stream().mapToLong(it -> it.lagNanos(home)), ids.size()));
      }
    }
    usual =
        new Waits(
            median(serving.stream().mapToLong(Waits::processorNanos), serving.size()),
            median(serving.stream().mapToLong(Waits::diskNanos), serving.size()),
            lagNanos);
    return usual;
  }

  /** Of two middle figures it is the worse, so a replica that is worse still is in a minority. */
  private static long median(LongStream figures, int among) {
    return figures.sorted().skip(among / 2).findFirst().orElse(Waits.UNKNOWN);
  }

  private int count(Predicate<Heartbeat> which) {
    return (int) heard.values().stream().filter(which).count();
  }
}
