package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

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

  /** Any role sees these columns. A sender that names a database is a logical one. */
  private static final String STREAMS =
      """
      select pid::text from pg_stat_replication sender join pg_stat_activity using (pid)
      where datid is null and sender.application_name not in ('pg_basebackup', 'pg_receivewal')""";

  /** Another relay may take a row before this one has seen it, so PostgreSQL's count is used. */
  private static final String ROWS_WRITTEN =
      """
      select coalesce(sum(pg_stat_get_tuples_inserted(part)), 0)::bigint
      from lantern_tables() where watcher = 'lantern_purged'""";

  private boolean isRefused;

  /** These are guarded by this. */
  private String identity = "";

  private List<String> streams = List.of();
  private long present;
  private long expected;
  private long leftAtNanos;
  private long rowsWritten;
  private long editedAtNanos;
  private long lookedAtNanos;

  void look(Database database, String identity) throws SQLException {
    if (isRefused) return;
    try {
      database.change(
          sql -> {
            long rows = sql.query(ROWS_WRITTEN, row -> row.getLong(1)).getFirst();
            note(identity, sql.texts(STREAMS), rows, System.nanoTime());
          });
    } catch (SQLException e) {
      if (!NO_RIGHT.equals(e.getSQLState())) throw e;
      isRefused = true;
      LOG.log(WARNING, "cannot watch for a promoted standby: " + e.getMessage());
    }
  }

  /** A stream counts from its second sighting, since monitors connect in that way for a moment. */
  synchronized void note(String identity, List<String> streams, long rowsWritten, long nowNanos) {
    long count = streams.stream().filter(this.streams::contains).count();
    if (count < present) leftAtNanos = nowNanos;
    if (rowsWritten != this.rowsWritten || this.identity.isEmpty()) editedAtNanos = nowNanos;
    // With another identity, the relay has followed a failover, and pages reload anyway.
    boolean isOver =
        !identity.equals(this.identity) || nowNanos - leftAtNanos > DOUBT_FOR.toNanos();
    expected = isOver ? count : Math.max(expected, count);
    present = count;
    lookedAtNanos = nowNanos;
    this.identity = identity;
    this.streams = streams;
    this.rowsWritten = rowsWritten;
  }

  /**
   * The application may move long after the promotion, so a generation is outdated each time that
   * the standby has been away three times as long. All relays therefore ask for the same ones.
   */
  synchronized boolean outdate(Duration generationAge) {
    var away = Duration.ofNanos(lookedAtNanos - leftAtNanos);
    return present < expected
        && away.compareTo(QUIET) >= 0
        && lookedAtNanos - editedAtNanos >= QUIET.toNanos()
        && generationAge.compareTo(away.multipliedBy(2).dividedBy(3)) >= 0;
  }
}
