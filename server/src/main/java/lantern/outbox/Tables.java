package lantern.outbox;

import static java.util.Comparator.comparing;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the relay's SQL, within one transaction. */
final class Tables {
  private static final int READ_MAX_ROWS = 4_000;
  private static final int READ_MAX_CHARS = 8 << 20;
  private static final int FETCH_ROWS = 250;

  /**
   * Restoring files or failing over starts a server, and restoring a dump makes new tables or
   * empties the old. The timeline would not do: starting from a copy of the files keeps it.
   */
  private static final String INCARNATION =
      """
      select concat_ws(' ', extract(epoch from pg_postmaster_start_time()),
        oid, 'boards'::regclass::oid, pg_relation_filenode('boards'))
      from pg_database where datname = current_database() and 2 = (
        select count(distinct indrelid) from pg_index
        where indisunique and indrelid in ('boards'::regclass, 'outbox'::regclass))""";

  /**
   * What the relays know of the database.
   *
   * @param restored whether it has ever had another incarnation
   * @param resetAfter the boards after this one have yet to be reset; null if there are none
   */
  record Progress(String incarnation, boolean restored, @Nullable String resetAfter) {}

  private interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  Tables(Connection connection) {
    this.connection = connection;
  }

  /** Fails if the application's tables are missing, or closed to this user. */
  void check() throws SQLException {
    execute("update boards set seq = seq where false and topic = ''");
    execute("insert into outbox (topic, seq, data) select topic, seq, data from outbox limit 0");
    execute("delete from outbox where false");
    execute("select from outbox where false for update");
  }

  /** A dump is restored with its keys last. Until then the relay must not touch its rows. */
  String incarnation() throws SQLException {
    return texts(INCARNATION).stream()
        .findFirst()
        .orElseThrow(() -> new SQLException("boards or outbox has no primary key yet"));
  }

  /** Holds the progress against other relays, until this transaction ends. */
  Optional<Progress> lockProgress() throws SQLException {
    incarnation();
    execute("select pg_advisory_xact_lock(hashtext('lantern_outbox'))");
    // With "if not exists", a user who may not create tables would be refused even so.
    if (texts("select 1 where to_regclass('lantern_outbox') is not null").isEmpty()) {
      execute(
          "create table lantern_outbox (incarnation text primary key, restored boolean, reset_after text)");
    }
    return query(
            "select incarnation, restored, reset_after from lantern_outbox",
            row -> new Progress(row.getString(1), row.getBoolean(2), row.getString(3)))
        .stream()
        .findFirst();
  }

  void save(Progress progress) throws SQLException {
    execute("delete from lantern_outbox");
    execute(
        "insert into lantern_outbox values (?, ?, ?)",
        progress.incarnation(),
        progress.restored(),
        progress.resetAfter());
  }

  List<String> boardsAfter(String topic, int limit) throws SQLException {
    return texts("select topic from boards where topic > ? order by topic limit ?", topic, limit);
  }

  List<String> withoutBoard(List<String> topics) throws SQLException {
    return texts(
        """
        select topic from unnest(?) given (topic)
        where (select seq from boards where topic = given.topic) is null""",
        array(topics));
  }

  /** The boards that are behind these heads, which Lantern cannot have had from this database. */
  List<String> behind(Map<String, Long> heads) throws SQLException {
    return texts(
        """
        select topic from unnest(?, ?) given (topic, head)
        where coalesce((select seq from boards where topic = given.topic), 0) < head""",
        array(heads.keySet()),
        numbers(heads.values()));
  }

  /** Hops from topic to topic in the index, so that a long backlog costs no more than one row. */
  List<String> waitingAfter(String topic, int limit) throws SQLException {
    return texts(
        """
        with recursive waiting (topic) as (
          select min(topic) from outbox where topic > ?
          union all
          select (select min(topic) from outbox where topic > waiting.topic)
          from waiting where topic is not null)
        select topic from waiting where topic is not null limit ?""",
        topic,
        limit);
  }

  /** The topics' oldest rows. Topics take turns, so that each has its share within the limits. */
  List<Row> oldest(List<String> topics) throws SQLException {
    String incarnation = incarnation();
    var sql =
        """
        select topic, seq, case when octet_length(data::text) < 1e6 then data::text else '' end, xmin
        from unnest(?) with ordinality given (topic, place), lateral (
          select seq, data, xmin::text, row_number() over (order by seq) as turn
          from outbox where topic = given.topic order by seq limit ?) oldest
        order by turn, place""";
    try (var statement = prepare(sql, array(topics), READ_MAX_ROWS / topics.size())) {
      statement.setFetchSize(FETCH_ROWS);
      var rows = new ArrayList<Row>();
      var row = statement.executeQuery();
      for (long chars = 0; chars < READ_MAX_CHARS && row.next(); ) {
        rows.add(
            new Row(
                row.getString(1), row.getLong(2), row.getString(3), row.getString(4), incarnation));
        chars += rows.getLast().data().length();
      }
      return rows;
    }
  }

  /** Returns the topics of the rows that were still there. */
  List<String> delete(Collection<Row> rows) throws SQLException {
    // All relays lock in one order, so that they cannot deadlock.
    var sorted = rows.stream().sorted(comparing(Row::topic).thenComparingLong(Row::seq)).toList();
    try (var statement =
        prepare("delete from outbox where topic = ? and seq = ? and xmin = ?::xid")) {
      for (var row : sorted) {
        statement.setString(1, row.topic());
        statement.setLong(2, row.seq());
        statement.setString(3, row.writer());
        statement.addBatch();
      }
      int[] counts = statement.executeBatch();
      return IntStream.range(0, counts.length)
          .filter(i -> counts[i] > 0)
          .mapToObj(i -> sorted.get(i).topic())
          .toList();
    }
  }

  /** Moves each board's number past its head in Lantern, and leaves a reset as its only row. */
  void reset(Map<String, Long> heads) throws SQLException {
    if (heads.isEmpty()) return;
    incarnation();
    Object topics = array(heads.keySet());
    // This comes first, as it waits for edits in progress and holds off new ones.
    execute(
        """
        update boards set seq = greatest(seq, head) + 1
        from unnest(?, ?) given (topic, head)
        where boards.topic = given.topic and boards.topic = any (?)""",
        topics,
        numbers(heads.values()),
        topics);
    execute("delete from outbox where topic = any (?)", topics);
    execute(
        """
        insert into outbox (topic, seq, data)
        select topic, coalesce((select seq from boards where topic = given.topic), 0), ?::json
        from unnest(?) given (topic) on conflict do nothing""",
        Row.RESET,
        topics);
  }

  private void execute(String sql, @Nullable Object... values) throws SQLException {
    try (var statement = prepare(sql, values)) {
      statement.execute();
    }
  }

  private List<String> texts(String sql, Object... values) throws SQLException {
    return query(sql, row -> row.getString(1), values);
  }

  private <T> List<T> query(String sql, Reader<T> reader, Object... values) throws SQLException {
    try (var statement = prepare(sql, values)) {
      var results = new ArrayList<T>();
      for (var row = statement.executeQuery(); row.next(); ) results.add(reader.read(row));
      return results;
    }
  }

  private PreparedStatement prepare(String sql, @Nullable Object... values) throws SQLException {
    var statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
    return statement;
  }

  private static Object array(Collection<String> texts) {
    return texts.toArray(String[]::new);
  }

  private static Object numbers(Collection<Long> numbers) {
    return numbers.stream().mapToLong(Long::longValue).toArray();
  }
}
