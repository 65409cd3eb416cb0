package lantern.admin;

import java.util.List;
import lantern.cluster.ReplicaId;
import lantern.remote.UpstreamReport;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway, or a replica of another column, takes a column's lanes from.
 *
 * @param replica null while it reaches none that serves them
 */
public record SourceState(int column, @Nullable String replica, List<String> spares) {
  static List<SourceState> all(UpstreamReport report) {
    return report.sources().stream()
        .map(
            source ->
                new SourceState(
                    source.column().number(),
                    source.replica().map(ReplicaId::name).orElse(null),
                    source.spares().stream().map(ReplicaId::name).toList()))
        .toList();
  }
}
