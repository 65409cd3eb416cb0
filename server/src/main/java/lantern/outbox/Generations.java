package lantern.outbox;

import java.sql.SQLException;
import java.util.Optional;
import java.util.UUID;
import lantern.outbox.Schema.Incarnation;
import org.jspecify.annotations.Nullable;

/** The table {@code lantern_generations}, which holds the latest heartbeat for each home. */
final class Generations {
  /**
   * A heartbeat.
   *
   * @param generation 0 until the database first may have lost history
   * @param run is the same for heartbeats that follow each other on time in one incarnation
   * @param key until Lantern is known to have stored it
   */
  record Beat(
      String topic,
      long generation,
      Incarnation incarnation,
      String run,
      long seq,
      @Nullable String key) {
    static Beat fresh(String topic, long generation, Incarnation incarnation, long seq) {
      return new Beat(topic, generation, incarnation, unique(), seq, unique());
    }

    Beat next() {
      return new Beat(topic, generation, incarnation, run, seq + 1, unique());
    }

    private static String unique() {
      return UUID.randomUUID().toString();
    }
  }

  record Saved(Beat beat, long ageMillis) {}

  private Generations() {}

  /** Holds the home's row against other relays, until this transaction ends. */
  static Optional<Saved> lock(Sql sql, String home) throws SQLException {
    sql.execute("select pg_advisory_xact_lock(hashtext('lantern_generations'), hashtext(?))", home);
    return sql
        .query(
            """
            select topic, generation, identity, stamp, run, beat, key,
              abs(1000 * extract(epoch from clock_timestamp() - written_at))::bigint
            from lantern_generations where home = ?""",
            row ->
                new Saved(
                    new Beat(
                        row.getString(1),
                        row.getLong(2),
                        new Incarnation(row.getString(3), row.getString(4)),
                        row.getString(5),
                        row.getLong(6),
                        row.getString(7)),
                    row.getLong(8)),
            home)
        .stream()
        .findFirst();
  }

  static boolean isCurrent(Sql sql, String home, Beat beat) throws SQLException {
    return Schema.incarnation(sql).equals(beat.incarnation())
        && sql.holds(
            "? = (select generation from lantern_generations where home = ?)",
            beat.generation(),
            home);
  }

  static Beat save(Sql sql, String home, Beat beat) throws SQLException {
    sql.execute(
        """
        insert into lantern_generations as saved values (?, ?, ?, ?, ?, ?, ?, ?, clock_timestamp())
        on conflict (home) do update
        set (topic, generation, identity, stamp, run, beat, key, written_at, stored_at) = (
          excluded.topic, excluded.generation, excluded.identity, excluded.stamp,
          excluded.run, excluded.beat, excluded.key, excluded.written_at,
          case when saved.run = excluded.run then saved.stored_at end)""",
        home,
        beat.topic(),
        beat.generation(),
        beat.incarnation().identity(),
        beat.incarnation().stamp(),
        beat.run(),
        beat.seq(),
        beat.key());
    return beat;
  }

  static void stored(Sql sql, Beat beat) throws SQLException {
    sql.execute(
        "update lantern_generations set key = null, stored_at = clock_timestamp() where key = ?",
        beat.key());
  }

  /** The database's name, as a segment of a topic. */
  static String defaultName(Sql sql) throws SQLException {
    return sql.texts("select current_database()").getFirst().replaceAll("[^\\w.-]", "_");
  }
}
