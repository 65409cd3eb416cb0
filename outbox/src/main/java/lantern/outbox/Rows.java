package lantern.outbox;

import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ObjLongConsumer;
import lantern.outbox.Backlog.Turn;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code outbox}. A long snapshot, as of {@code pg_dump}, keeps every deleted row in it,
 * so all but {@link #scanAll} go by index to the rows that they want.
 */
final class Rows {
  static final int READ_MAX_ROWS = 4_000;
  private static final int FIRST_FETCH_ROWS = 16;
  private static final int SCAN_FETCH_ROWS = 2_000;

  /** Each poll reads the rows with no {@code txid} again, so it leaves any more to a full scan. */
  private static final int POLL_MAX_UNDATED_ROWS = 4_000;

  /**
   * Some boards' oldest rows.
   *
   * @param limit a board with fewer rows than this has no more
   */
  record Read(List<Row> rows, int limit) {}

  /**
   * @param snapshot to pass to the next poll
   * @param isWhole whether it gave every row that the polls before it did not
   */
  record Poll(String snapshot, boolean isWhole) {}

  private Rows() {}

  /** Gives each board that has rows, and its lowest number. A name is cut once it is too long. */
  static void scanAll(Sql sql, ObjLongConsumer<String> waiting) throws SQLException {
    sql.execute(
        """
        set local enable_seqscan = on; set local enable_indexscan = off;
        set local max_parallel_workers_per_gather = 0""");
    scan(sql, waiting, "select null, left(topic, 256), min(seq) from outbox group by 2");
  }

  /**
   * As {@link #scanAll}, for the transactions that have committed since a snapshot: those that were
   * running then, and those that began later. An ORM may write null or 0 as a row's {@code txid},
   * and any such row may be new.
   */
  static Poll scanSince(Sql sql, @Nullable String snapshot, ObjLongConsumer<String> waiting)
      throws SQLException {
    var query =
        """
        with undated as (
          select topic, seq from outbox where txid is null
          union all select topic, seq from outbox where txid = 0 limit ?)
        select txid_current_snapshot()::text, null, (select count(*) from undated)
        union all
        select null, left(topic, 256), min(seq) from (
          select topic, seq from undated
          union all
          select topic, seq from outbox where txid >= txid_snapshot_xmax(?::txid_snapshot)
          union all
          select topic, seq from outbox
          where txid = any (array(select txid_snapshot_xip(?::txid_snapshot))) offset 0) new
        group by 2""";
    return scan(sql, waiting, query, POLL_MAX_UNDATED_ROWS, snapshot, snapshot);
  }

  private static Poll scan(
      Sql sql, ObjLongConsumer<String> waiting, String query, @Nullable Object... values)
      throws SQLException {
    var poll = new Poll("", true);
    try (var statement = sql.prepare(query, values)) {
      statement.setFetchSize(SCAN_FETCH_ROWS);
      for (var row = statement.executeQuery(); row.next(); ) {
        if (row.getString(1) == null) waiting.accept(row.getString(2), row.getLong(3));
        else poll = new Poll(row.getString(1), row.getLong(3) < POLL_MAX_UNDATED_ROWS);
      }
    }
    return poll;
  }

  /**
   * Boards take turns, so that each has its share within the limits. The server stops sending data
   * at the limit in bytes, and it measures only the rows that are fetched.
   */
  static Read oldest(Sql sql, List<Turn> turns, int maxBytes, Beat source) throws SQLException {
    var query =
        """
        select topic, seq, written_by, case
          when sum(bytes) over (rows unbounded preceding) - bytes >= ? then null
          when bytes = 0 then '' else data::text end
        from (
          select *, case when (seq > board_seq) is not true
              and pg_column_size(data) < 1e6 and octet_length(data::text) < 1e6
            then octet_length(data::text) else 0 end as bytes
          from (
            select topic, oldest.*
            from unnest(?, ?) with ordinality given (topic, from_seq, place), lateral (
              select seq, data, xmin::text as written_by, row_number() over (order by seq) as turn,
                (select seq from boards where topic = given.topic) as board_seq
              from outbox where topic = given.topic and seq >= given.from_seq order by seq limit ?) oldest
            order by turn, place offset 0) sorted offset 0) sized""";
    int limit = READ_MAX_ROWS / turns.size();
    var topics = textArray(turns, Turn::topic);
    try (var statement =
        sql.prepare(query, maxBytes, topics, numberArray(turns, Turn::fromSeq), limit)) {
      statement.setFetchSize(FIRST_FETCH_ROWS);
      var rows = new ArrayList<Row>();
      for (var row = statement.executeQuery(); row.next(); ) {
        var data = row.getString(4);
        if (data == null) return new Read(rows, 0);
        rows.add(new Row(row.getString(1), row.getLong(2), data, row.getString(3), source));
        row.setFetchSize(Math.max(FIRST_FETCH_ROWS, 3 * rows.size()));
      }
      return new Read(rows, limit);
    }
  }

  /** Returns the topics of the rows that it found, and now holds. */
  static List<String> lock(Sql sql, Collection<Row> rows) throws SQLException {
    return onFound(sql, rows, "select topic from found");
  }

  /** Returns the topic of each row that it deleted. */
  static List<String> delete(Sql sql, Collection<Row> rows) throws SQLException {
    return onFound(
        sql,
        rows,
        """
        delete from outbox where ctid = any (array(select place from found))
          and ((tableoid, ctid::text) in (select part, place::text from found)) is true
        returning topic""");
  }

  /**
   * It leaves the rows that another relay holds, so that relays never wait for each other. No plan
   * for this can scan the table.
   */
  private static List<String> onFound(Sql sql, Collection<Row> rows, String statement)
      throws SQLException {
    if (rows.isEmpty()) return List.of();
    return sql.texts(
        """
        with found as (
          select one.* from unnest(?, ?, ?) given (topic, seq, written_by), lateral (
            select topic, tableoid as part, ctid as place from outbox
            where topic = given.topic and seq = given.seq and xmin = given.written_by::xid
            for update skip locked) one)
        """
            + statement,
        textArray(rows, Row::topic),
        numberArray(rows, Row::seq),
        textArray(rows, Row::xmin));
  }
}
