package lantern.node.admin;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One gateway, by the latest word that any replica of its region has of it.
 *
 * @param replica the one that it uses, or used last
 */
public record GatewayView(Standing standing, String replica, ReplicaState.Gateway state) {
  /** Its replacement may have another name, so a lost gateway cannot be awaited for ever. */
  static final Duration LOST_FOR = Duration.ofMinutes(15);

  public enum Standing {
    @JsonProperty("ready")
    READY,
    @JsonProperty("stopping")
    STOPPING,
    /** It is gone, and was not told to stop. */
    @JsonProperty("lost")
    LOST
  }

  /** Leaves out those that have stopped, and those that the region has long done without. */
  static List<GatewayView> of(List<ReplicaState> replicas) {
    var byName = new TreeMap<String, GatewayView>(Diagnosis.NUMBERS_IN_ORDER);
    var newer =
        comparingLong((GatewayView one) -> one.state.atEpochMs())
            .thenComparingLong(one -> -one.goneMs());
    for (ReplicaState replica : replicas) {
      Stream.concat(replica.gateways().stream(), replica.departedGateways().stream())
          .map(state -> new GatewayView(standingOf(state), replica.replica(), state))
          .forEach(view -> byName.merge(view.state.gateway(), view, maxBy(newer)));
    }
    // Time without any gateway does not count, so a region that lost them all goes on saying so.
    long withoutAnyMs = byName.values().stream().mapToLong(GatewayView::goneMs).min().orElse(0);
    return byName.values().stream()
        .filter(one -> one.standing == Standing.LOST || one.state.goneMs() == null)
        .filter(one -> one.goneMs() - withoutAnyMs < LOST_FOR.toMillis())
        .toList();
  }

  private static Standing standingOf(ReplicaState.Gateway state) {
    if (state.stopping()) return Standing.STOPPING;
    return state.goneMs() == null ? Standing.READY : Standing.LOST;
  }

  private long goneMs() {
    return Objects.requireNonNullElse(state.goneMs(), 0L);
  }
}
