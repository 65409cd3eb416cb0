package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.edge.port.records.ConnectionQuery;
import lantern.edge.port.records.ConnectionRecord;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code /v1/connections}, from one process or from all.
 *
 * @param connections the open ones that may be furthest behind
 * @param connectionCount includes those that the limit leaves out
 * @param ended the last to end is first
 * @param forgottenUntil connections that ended by then may no longer be on record
 */
public record ConnectionsView(
    List<ConnectionView> connections,
    long connectionCount,
    List<ConnectionView> ended,
    long endedCount,
    @Nullable String forgottenUntil,
    List<Unanswered> unanswered) {
  static final ConnectionsView NONE =
      new ConnectionsView(List.of(), 0, List.of(), 0, null, List.of());

  /** For each list, so that a process's answer stays under 1 MiB. */
  private static final int LIST_MAX_BYTES = 500_000;

  static ConnectionsView of(
      ConnectionQuery.Matches found,
      Function<ConnectionRecord, ConnectionView> view,
      ConnectionView.Now now) {
    var forgottenNanos = found.forgottenNanos();
    return new ConnectionsView(
        fit(found.open(), view),
        found.openCount(),
        fit(found.ended(), view),
        found.endedCount(),
        forgottenNanos.isEmpty() ? null : now.timeOf(forgottenNanos.getAsLong()),
        List.of());
  }

  ConnectionsView plus(ConnectionsView more, int limit) {
    var furthestBehind =
        Comparator.comparingLong(ConnectionView::rankBehind)
            .thenComparing(ConnectionView::openedAt);
    return new ConnectionsView(
            greatest(connections, more.connections, furthestBehind, limit),
            connectionCount + more.connectionCount,
            greatest(
                ended, more.ended, Comparator.comparing(it -> String.valueOf(it.endedAt())), limit),
            endedCount + more.endedCount,
            forgottenUntil,
            List.of())
        .forgetting(more.forgottenUntil);
  }

  ConnectionsView forgetting(@Nullable String until) {
    String latest =
        Stream.of(forgottenUntil, until)
            .filter(Objects::nonNull)
            .max(String::compareTo)
            .orElse(null);
    return new ConnectionsView(connections, connectionCount, ended, endedCount, latest, unanswered);
  }

  ConnectionsView lacking(List<Unanswered> processes) {
    return new ConnectionsView(
        connections, connectionCount, ended, endedCount, forgottenUntil, processes);
  }

  private static List<ConnectionView> greatest(
      List<ConnectionView> some,
      List<ConnectionView> more,
      Comparator<ConnectionView> order,
      int limit) {
    return Stream.concat(some.stream(), more.stream())
        .sorted(order.reversed())
        .limit(limit)
        .toList();
  }

  private static List<ConnectionView> fit(
      List<ConnectionRecord> records, Function<ConnectionRecord, ConnectionView> view) {
    var views = new ArrayList<ConnectionView>();
    long bytes = 0;
    for (var next : records) {
      var shown = view.apply(next);
      bytes += Json.write(shown).getBytes(UTF_8).length;
      if (bytes > LIST_MAX_BYTES) break;
      views.add(shown);
    }
    return views;
  }
}
