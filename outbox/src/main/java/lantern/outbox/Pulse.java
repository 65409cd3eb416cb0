package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Only the application's backend knows which database it uses, so it calls {@code lantern_pulse()}
 * there every 3 s. While a pulse that has begun is missing, edits may be going to another database,
 * and heartbeats vouch for no board. Safe on any thread.
 */
final class Pulse {
  private static final System.Logger LOG = System.getLogger(Pulse.class.getName());

  /**
   * The first row turns the check on, and any may hold the latest call. One call may be missed.
   * Gives the table's full name.
   */
  private static final String SILENT =
      """
      select format('%s.%I', relnamespace::regnamespace, relname)
      from lantern_generations join pg_class on pg_class.oid = lantern_generations.tableoid
      where home = '/pulse' and not exists (select from lantern_generations
        where starts_with(home, '/pulse') and abs(extract(epoch from clock_timestamp() - written_at)) <= 7)""";

  private static final String TROUBLE =
      "no backend has called lantern_pulse() for 7 s, so pages say lagging. If the application has"
          + " moved to another database, move the relays. If it has dropped the pulse for good, run:"
          + " delete from %s where home = '/pulse'";

  private final AtomicReference<@Nullable String> trouble = new AtomicReference<>();

  boolean isSilent(Sql sql) throws SQLException {
    var now = sql.texts(SILENT).stream().findFirst().map(TROUBLE::formatted).orElse(null);
    var before = trouble.getAndSet(now);
    if (now != null && before == null) LOG.log(WARNING, now);
    if (now == null && before != null) LOG.log(INFO, "the backend's pulse is no longer missing");
    return now != null;
  }

  /** As of the last heartbeat. */
  Optional<String> trouble() {
    return Optional.ofNullable(trouble.get());
  }
}
