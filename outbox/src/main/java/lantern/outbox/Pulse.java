package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Only the application's backend knows which database it uses, so it calls {@code lantern_pulse()}
 * there every 3 s. While no pulse comes, edits may be going to another database, and heartbeats
 * vouch for no board. That holds before the first pulse too. Safe on any thread.
 */
final class Pulse {
  private static final System.Logger LOG = System.getLogger(Pulse.class.getName());

  /** Any of the pulse's rows may hold the latest call. One call may be missed. */
  private static final String SILENT =
      """
      not exists (select from lantern_generations
        where starts_with(home, '/pulse') and abs(extract(epoch from clock_timestamp() - written_at)) <= 7)""";

  private static final String TROUBLE =
      "no backend has called lantern_pulse() in the last 7 s, so pages say lagging. Have your"
          + " backend run `select lantern_pulse()` every 3 s, as withPulse in docs/outbox.md does."
          + " If the application has moved to another database, move the relays. If it can send no"
          + " pulse, start the relays with --no-pulse";

  private final boolean isWaived;
  private final AtomicReference<@Nullable String> trouble = new AtomicReference<>();

  Pulse(boolean isWaived) {
    this.isWaived = isWaived;
  }

  boolean isSilent(Sql sql) throws SQLException {
    var now = !isWaived && sql.holds(SILENT) ? TROUBLE : null;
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
