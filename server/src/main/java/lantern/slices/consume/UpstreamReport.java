package lantern.slices.consume;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.Column;
import lantern.base.cluster.ReplicaId;

/**
 * A consumer's links at one moment, for operators.
 *
 * @param topics those whose heads it follows
 * @param moves to another replica since it started, by the reason for leaving
 */
public record UpstreamReport(
    List<Source> sources, long topics, long readsWaiting, Map<String, Long> moves) {
  /** Of a replica that keeps every lane. */
  public static final UpstreamReport NONE = new UpstreamReport(List.of(), 0, 0, Map.of());

  /**
   * Where one column's lanes come from.
   *
   * @param replica the one in use; empty while it reaches none
   */
  public record Source(Column column, Optional<ReplicaId> replica, List<ReplicaId> spares) {}

  /** That of the first column which has one. */
  public Optional<ReplicaId> replica() {
    return sources.stream().flatMap(source -> source.replica.stream()).findFirst();
  }

  /** Of all columns. */
  public List<ReplicaId> spares() {
    return sources.stream().flatMap(source -> source.spares.stream()).toList();
  }
}
