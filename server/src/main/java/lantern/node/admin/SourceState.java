package lantern.node.admin;

import java.util.List;
import lantern.base.cluster.Column;
import lantern.base.cluster.ReplicaId;
import lantern.slices.consume.UpstreamReport;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway, or a replica of another column, takes a column's lanes from.
 *
 * @param column null for lanes that every replica keeps
 * @param replica null while it reaches none that serves them
 */
public record SourceState(@Nullable Integer column, @Nullable String replica, List<String> spares) {
  static List<SourceState> all(UpstreamReport report) {
    return report.sources().stream()
        .map(
            source ->
                new SourceState(
                    source.column().equals(Column.ALL) ? null : source.column().number(),
                    source.replica().map(ReplicaId::name).orElse(null),
                    source.spares().stream().map(ReplicaId::name).toList()))
        .toList();
  }
}
