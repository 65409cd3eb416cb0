package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when the application may have moved to a promoted standby, and left the relays behind: a
 * standby has stopped streaming, and nobody edits here. Only the application's backend knows for
 * sure, so pages must then load from it again.
 */
final class Standbys {
  private static final System.Logger LOG = System.getLogger(Standbys.class.getName());
  private static final String NO_RIGHT = "42501";

  /** Longer than a standby takes to reconnect. */
  private static final Duration QUIET = Duration.ofSeconds(10);

  private static final Duration DOUBT_FOR = Duration.ofHours(1);

  /**
   * Any role sees these columns. A sender that names a database is a logical one. Only a slot tells
   * a standby that has come back from another that has joined: names are often shared.
   */
  private static final String STREAMS =
      """
      select coalesce('slot ' || slot_name, pid::text)
      from pg_stat_replication sender join pg_stat_activity using (pid)
        left join pg_replication_slots on active_pid = pid
      where datid is null and sender.application_name not in ('pg_basebackup', 'pg_receivewal')
        and case when current_setting('server_version_num')::int < 130000 then true
          else pid not in (select pid from pg_stat_get_progress_info('BASEBACKUP')) end
        and (temporary and starts_with(slot_name, 'pg_basebackup_')) is not true""";

  /** Another relay may take a row before this one has seen it, so PostgreSQL's count is used. */
  private static final String ROWS_WRITTEN =
      """
      select coalesce(sum(pg_stat_get_tuples_inserted(part)), 0)::bigint
      from lantern_tables() where watcher = 'lantern_purged'""";

  private boolean isRefused;

  /** These are guarded by this. */
  private String identity = "";

  private List<String> streams = List.of();
  private List<String> present = List.of();
  private final Map<String, Long> leftAtNanos = new HashMap<>();
  private long rowsWritten;
  private long editedAtNanos;
  private long lookedAtNanos;

  void look(Database database, String identity) throws SQLException {
    try {
      database.change(
          sql -> {
            long rows = sql.query(ROWS_WRITTEN, row -> row.getLong(1)).getFirst();
            note(identity, isRefused ? List.of() : sql.texts(STREAMS), rows, System.nanoTime());
          });
    } catch (SQLException e) {
      if (isRefused || !NO_RIGHT.equals(e.getSQLState())) throw e;
      isRefused = true;
      LOG.log(WARNING, "cannot watch for a promoted standby: " + e.getMessage());
    }
  }

  /** A stream counts from its second sighting, since monitors connect in that way for a moment. */
  synchronized void note(String identity, List<String> streams, long rowsWritten, long nowNanos) {
    for (var stream : present) leftAtNanos.put(stream, nowNanos);
    present = streams.stream().filter(this.streams::contains).toList();
    present.forEach(leftAtNanos::remove);
    leftAtNanos.values().removeIf(left -> nowNanos - left > DOUBT_FOR.toNanos());
    if (rowsWritten != this.rowsWritten || this.identity.isEmpty()) editedAtNanos = nowNanos;
    // With another identity, the relay has followed a failover, and pages reload anyway.
    if (!identity.equals(this.identity)) leftAtNanos.clear();
    lookedAtNanos = nowNanos;
    this.identity = identity;
    this.streams = streams;
    this.rowsWritten = rowsWritten;
  }

  synchronized Duration sinceLastEdit() {
    return Duration.ofNanos(lookedAtNanos - editedAtNanos);
  }

  /**
   * The application may move long after the promotion, so a generation is outdated each time that
   * the standby has been away three times as long. All relays therefore ask for the same ones.
   */
  synchronized boolean outdate(Duration generationAge) {
    return lookedAtNanos - editedAtNanos >= QUIET.toNanos()
        && leftAtNanos.values().stream()
            .map(left -> Duration.ofNanos(lookedAtNanos - left))
            .filter(away -> away.compareTo(QUIET) >= 0)
            .anyMatch(away -> generationAge.compareTo(away.multipliedBy(2).dividedBy(3)) >= 0);
  }
}
