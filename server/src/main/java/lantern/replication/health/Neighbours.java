package lantern.replication.health;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.replication.health.HealthBeat.State;
import org.jspecify.annotations.Nullable;

/** What the neighbours last said of their health, and what those who are heard add up to. */
final class Neighbours {
  /** One replica in this many may be unready for being behind. */
  private static final int SPARE_ONE_IN = 4;

  /** A starved host does little for the region, so more can be spared. */
  private static final int SPARE_ONE_STARVED_IN = 2;

  private final ReplicaId self;
  private List<ReplicaId> ids;
  private final Map<ReplicaId, HealthBeat> said = new HashMap<>();
  private final Map<ReplicaId, HealthBeat> heard = new LinkedHashMap<>();
  private final Set<ReplicaId> distrusting = new HashSet<>();
  private int busy;
  private long changes;

  /** Worked out again after any news. */
  private @Nullable Usual usual;

  Neighbours(ReplicaId self, List<ReplicaId> ids) {
    this.self = self;
    this.ids = ids;
  }

  void list(List<ReplicaId> listed) {
    ids = listed;
    said.keySet().retainAll(listed);
    distrusting.retainAll(listed);
    heard.keySet().retainAll(listed);
    changed();
  }

  List<ReplicaId> ids() {
    return ids;
  }

  void said(ReplicaId id, HealthBeat heartbeat, boolean isDistrusted) {
    if (isDistrusted) distrusting.add(id);
    else distrusting.remove(id);
    var before = said.put(id, heartbeat);
    if (before == null
        || before.duties() != heartbeat.duties()
        || before.state() != heartbeat.state()) changes++;
    if (heard.replace(id, heartbeat) != null) changed();
  }

  /** Returns whether that is news. */
  boolean setHeard(ReplicaId id, boolean isHeard) {
    if (isHeard == heard.containsKey(id)) return false;
    if (isHeard) heard.put(id, said.getOrDefault(id, HealthBeat.UNHEARD));
    else heard.remove(id);
    changes++;
    changed();
    return true;
  }

  private void changed() {
    usual = null;
    busy = count(HealthBeat::isBusy);
  }

  boolean isHeard(ReplicaId id) {
    return heard.containsKey(id);
  }

  boolean isAnyHeard() {
    return !heard.isEmpty();
  }

  boolean isAnyWell() {
    return heard.values().stream().anyMatch(it -> it.state() == State.WELL);
  }

  /** It is known to be slow, and has no duty for which its silence would matter. */
  boolean isSetAside(ReplicaId id) {
    return heard.get(id) instanceof HealthBeat it && it.allotment().isStarved() && it.duties() == 0;
  }

  boolean isAway(ReplicaId id) {
    return heard.get(id) instanceof HealthBeat it && it.state() == State.AWAY;
  }

  /** Most of them have seen this replica fall silent too often. */
  boolean mostDistrust() {
    return 2 * distrusting.size() > ids.size();
  }

  boolean mostAreBusy() {
    return 2 * busy > heard.size();
  }

  int duties(ReplicaId id) {
    return said.getOrDefault(id, HealthBeat.UNHEARD).duties();
  }

  int lanesLed(ReplicaId id) {
    return said.getOrDefault(id, HealthBeat.UNHEARD).load().lanesLed();
  }

  /** Over the whole region. Empty unless every neighbour is heard and well. */
  OptionalLong meanViewers(long ownViewers) {
    long sum = ownViewers;
    for (var id : ids) {
      var beat = heard.getOrDefault(id, HealthBeat.UNHEARD);
      if (beat.state() != State.WELL) return OptionalLong.empty();
      sum += beat.load().viewers();
    }
    return OptionalLong.of(sum / (ids.size() + 1));
  }

  /**
   * Most neighbours that take clients start a new socket within this time. It is endless if there
   * is none, or half have not said.
   */
  long lobbyNanos() {
    long[] sorted =
        heard.values().stream()
            .filter(it -> it.state() == State.WELL || it.state() == State.SICK)
            .mapToLong(HealthBeat::lobbyNanos)
            .sorted()
            .toArray();
    return sorted.length == 0 ? Waits.UNKNOWN : sorted[sorted.length / 2];
  }

  /** Grows whenever a neighbour comes or goes, or its state or its duties change. */
  long changes() {
    return changes;
  }

  /** With this replica, those who are heard are most of the region. */
  boolean areMostHeard() {
    return 2 * (heard.size() + 1) > ids.size() + 1;
  }

  long processorNanos(ReplicaId id) {
    return said.getOrDefault(id, HealthBeat.UNHEARD).waits().processorNanos();
  }

  long diskStillNanos(ReplicaId id) {
    return heard.getOrDefault(id, HealthBeat.UNHEARD).diskStillNanos();
  }

  Allotment allotment(ReplicaId id) {
    return said.getOrDefault(id, HealthBeat.UNHEARD).allotment();
  }

  /** How many viewers it may send in each second, beside all who may be sending some. */
  long shareOfArrivals() {
    long arrivals =
        heard.values().stream()
            .filter(it -> it.state() == State.WELL || it.state() == State.SICK)
            .mapToLong(it -> it.allotment().arrivalsPerSecond())
            .sum();
    return arrivals / (1 + count(it -> it.state() == State.BEHIND));
  }

  /** Of those who are behind, the lowest ids may be unready: a part of the region, or one. */
  boolean canSpareThisReplica(boolean isStarved) {
    long before =
        heard.entrySet().stream()
            .filter(it -> it.getValue().state() == State.BEHIND && it.getKey().compareTo(self) < 0)
            .count();
    return before
        < Math.max(1, (ids.size() + 1) / (isStarved ? SPARE_ONE_STARVED_IN : SPARE_ONE_IN));
  }

  Usual usual() {
    if (usual == null) usual = Usual.of(heard.values(), ids.size());
    return usual;
  }

  private int count(Predicate<HealthBeat> which) {
    return (int) heard.values().stream().filter(which).count();
  }
}
