package lantern.outbox;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.UUID;
import lantern.outbox.Schema.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat. The table {@code lantern_generations} holds each home's latest.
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
  record Saved(Beat beat, long ageMillis) {}

  /** The first of a run. */
  Beat(String topic, long generation, Incarnation incarnation, long seq) {
    this(topic, generation, incarnation, unique(), seq, unique());
  }

  Beat next() {
    return new Beat(topic, generation, incarnation, run, seq + 1, unique());
  }

  /** The owner of its boards' topics. No other database of the cluster has this one's name. */
  String writer() {
    return "outbox:" + topic.substring(topic.lastIndexOf('/') + 1);
  }

  private static String unique() {
    return UUID.randomUUID().toString();
  }

  /** Holds the home's row against other relays, until this transaction ends. */
  static Optional<Saved> lock(Sql sql, String home) throws SQLException {
    sql.execute("select pg_advisory_xact_lock(hashtext('lantern_generations'), hashtext(?))", home);
    var query =
        """
        select topic, generation, identity, stamp, run, beat, key,
          abs(1000 * extract(epoch from clock_timestamp() - written_at))::bigint
        from lantern_generations where home = ?""";
    return sql.query(query, row -> new Saved(of(row), row.getLong(8)), home).stream().findFirst();
  }

  private static Beat of(ResultSet row) throws SQLException {
    var life = new Incarnation(row.getString(3), row.getString(4));
    return new Beat(
        row.getString(1), row.getLong(2), life, row.getString(5), row.getLong(6), row.getString(7));
  }

  Beat save(Sql sql) throws SQLException {
    var upsert =
        """
        insert into lantern_generations as saved
        select split_part(topic, '/', 1), *, clock_timestamp()
        from (values (?, ?, ?, ?, ?, ?, ?::text)) given (topic) on conflict (home) do update
        set (topic, generation, identity, stamp, run, beat, key, written_at, stored_at) = (
          excluded.topic, excluded.generation, excluded.identity, excluded.stamp,
          excluded.run, excluded.beat, excluded.key, excluded.written_at,
          case when saved.run = excluded.run then saved.stored_at end)""";
    sql.execute(
        upsert, topic, generation, incarnation.identity(), incarnation.stamp(), run, seq, key);
    return this;
  }

  /** Returns false, and marks nothing, if this generation's earlier ones were in another epoch. */
  boolean markStored(Sql sql, String epoch) throws SQLException {
    if (!firstEpoch(sql, epoch).equals(epoch)) return false;
    var update = "update lantern_generations set key = null, stored_at = now() where key = ?";
    sql.execute(update, key);
    return true;
  }

  /**
   * The epoch that was first given for this generation. It is the {@code run} of the row {@code
   * HOME/epoch}, which matches no home or topic. A column could not be added during a dump, and a
   * table would stand in the way of restoring an earlier one.
   */
  private String firstEpoch(Sql sql, String given) throws SQLException {
    var upsert =
        """
        insert into lantern_generations as saved (home, generation, run, topic, identity, stamp, beat, written_at)
        values (split_part(?, '/', 1) || '/epoch', ?, ?, '', '', '', 0, now()) on conflict (home) do update
        set generation = excluded.generation,
          run = case when saved.generation = excluded.generation then saved.run else excluded.run end
        returning run""";
    return sql.texts(upsert, topic, generation, given).getFirst();
  }

  /** Whether the database is still in the life and the generation that this speaks of. */
  boolean isCurrent(Sql sql) throws SQLException {
    var same = "exists (select from lantern_generations where topic = ? and generation = ?)";
    return Schema.incarnation(sql).equals(incarnation) && sql.holds(same, topic, generation);
  }
}
