package lantern.outbox;

import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import lantern.outbox.Resets.Request;

/**
 * Moves boards' numbers past Lantern's, and leaves a reset as their first row. Their waiting edits
 * follow it under new numbers: a page's next snapshot holds them, but a feed needs each. Both
 * methods return the requests that they carried out.
 */
final class Renumbering {
  /**
   * Raises each head to any number that another relay may be about to send for a deletion, and to
   * any that a snapshot of a board that was deleted or numbered back may have.
   */
  private static final String HEADS =
      """
      select greatest(head,
        (select substring(data::text from ?)::bigint from outbox where topic = given.topic and seq = 0),
        (select %1$s - min(seq) from outbox where topic = given.topic and seq between %1$s - %2$s and %1$s))
      from unnest(?, ?) with ordinality given (topic, head, place) order by place"""
          .formatted(Row.LEFT, Row.MAX_TO_PASS);

  /** Each board's own number, and how many of its rows may be edits to keep. */
  private static final String WAITING =
      """
      select board_seq, (select count(*) from (
        select from outbox where topic = given.topic and seq between 1 and board_seq limit ?) edits)
      from unnest(?) with ordinality given (topic, place),
        lateral (select (select seq from boards where topic = given.topic) as board_seq) board
      order by place""";

  /**
   * The rows that ask for a reset. Any past the limit ask for another, and meet the sieve first.
   */
  private static final String CALLS =
      """
      select topic, seq, written_by from unnest(?) given (topic), lateral (
        select seq, xmin::text as written_by from outbox where topic = given.topic and seq <= 0
        order by seq limit ?) calls""";

  private static final String DROP_ALL_BUT_EDITS =
      """
      delete from outbox using unnest(?, ?) given (topic, old_seq)
      where outbox.topic = given.topic and outbox.topic = any (?) and seq > 0 and (seq > old_seq
        or case when pg_column_size(data) < 100 then data::text = '{"lantern": "reset"}' end)""";

  /**
   * The last edit takes the board's number, and the reset the one before the first. All are above
   * any number that Lantern or a snapshot has had, even if a trigger has changed the board's. An
   * update writes no large value again, so a bound on rows is one on bytes too. The last condition
   * makes the dropped rows go first, as one may have the reset's number.
   */
  private static final String RENUMBER =
      """
      with moved as materialized (
        select topic, old_seq, greatest(old_seq, head) as used,
          (select seq from boards where topic = given.topic) as new_seq
        from unnest(?, ?, ?) given (topic, old_seq, head)),
      plan as (
        select topic, new_seq - edits as reset_seq, first_seq, seqs from moved, lateral (
          select count(*) as edits, min(seq) as first_seq, array_agg(seq order by seq) as seqs from (
            select seq from outbox where topic = moved.topic and seq between 1 and old_seq
            order by seq desc limit greatest(new_seq - used - 1, 0) for update) last) kept
        where new_seq is not null),
      dropped as (
        delete from outbox using moved left join plan using (topic)
        where outbox.topic = moved.topic and outbox.topic = any (?)
          and seq between 1 and coalesce(first_seq - 1, old_seq) returning 1),
      renumbered as (
        update outbox set seq = reset_seq + array_position(seqs, seq), txid = default from plan
        where outbox.topic = plan.topic and outbox.topic = any (?)
          and seq > 0 and seq between first_seq and seqs[cardinality(seqs)])
      insert into outbox (topic, seq, data) select topic, reset_seq, '{"lantern": "reset"}' from plan
      where (select count(*) from dropped) >= 0 on conflict do nothing""";

  /**
   * Nothing holds a deleted board, so it may be made again at any moment. One statement sees either
   * the new board, or none of its rows.
   */
  private static final String DROP_IF_DELETED =
      """
      delete from outbox where topic = any (array(
        select topic from unnest(?) given (topic)
        where (select true from boards where topic = given.topic) is null))
      returning topic, greatest(
        case when seq = 0 then substring(data::text from ?)::bigint end,
        case when seq between %1$s - %2$s and %1$s then %1$s - seq end,
        case when seq between 1 and %2$s then seq end)"""
          .formatted(Row.LEFT, Row.MAX_TO_PASS);

  private static final String UNMOVED =
      """
      select 'a trigger keeps its seq from moving past ' || given.head
      from unnest(?, ?) given (topic, head)
      where (select seq from boards where topic = given.topic) <= given.head limit 1""";

  private record Waiting(long boardSeq, long edits) {}

  private Renumbering() {}

  /**
   * A deleted board's reset has a number too. A page that loads an old copy of the board is then
   * behind that reset, and loads again; and a relay that sends it late is refused. It leaves out
   * the boards that have been made again.
   */
  static List<Request> ofDeleted(Sql sql, List<Request> batch) throws SQLException {
    if (batch.isEmpty()) return batch;
    var used = new HashMap<String, Long>();
    Sql.Reader<Long> note = row -> used.merge(row.getString(1), row.getLong(2), Math::max);
    sql.query(DROP_IF_DELETED, note, textArray(batch, Request::topic), Row.GONE);
    var gone = batch.stream().filter(request -> used.containsKey(request.topic())).toList();
    sql.execute(
        """
        insert into outbox (topic, seq, data)
        select topic, 0, format('{"lantern_gone": %s}', head + 1)::json
        from unnest(?, ?) given (topic, head) on conflict do nothing""",
        textArray(gone, Request::topic),
        numberArray(gone, one -> Math.max(one.head(), used.getOrDefault(one.topic(), 0L))));
    return gone;
  }

  /** The transaction must hold these boards. */
  static List<Request> ofHeld(Sql sql, List<Request> batch) throws SQLException {
    if (batch.isEmpty()) return batch;
    Rows.delete(sql, batch.stream().filter(Request::isBad).map(Request::stuck).toList());
    var topics = textArray(batch, Request::topic);
    var heads =
        sql.query(
            HEADS, row -> row.getLong(1), Row.GONE, topics, numberArray(batch, Request::head));
    var numbers = numberArray(heads, Long::longValue);
    var waiting =
        sql.query(
            WAITING,
            row -> new Waiting(row.getLong(1), row.getLong(2)),
            Sieve.MAX_KEPT_EDITS,
            topics);
    sql.execute(
        """
        update boards set seq = greatest(seq, given.head) + 1 + given.edits
        from unnest(?, ?, ?) given (topic, head, edits)
        where boards.topic = given.topic and boards.topic = any (?)""",
        topics,
        numbers,
        numberArray(waiting, Waiting::edits),
        topics);
    // The application's triggers may have changed those rows again, which must not ask for another.
    sql.execute("set constraints all immediate");
    sql.refuseAny(UNMOVED, topics, numbers);
    var source = batch.getFirst().stuck().source();
    Sql.Reader<Row> call =
        row -> new Row(row.getString(1), row.getLong(2), "", row.getString(3), source);
    int maxCalls = Resets.FEW_ROWS + Resets.BATCH_MAX_ROWS / batch.size();
    Rows.delete(sql, sql.query(CALLS, call, topics, maxCalls));
    var oldSeqs = numberArray(waiting, Waiting::boardSeq);
    sql.execute(DROP_ALL_BUT_EDITS, topics, oldSeqs, topics);
    sql.execute(RENUMBER, topics, oldSeqs, numbers, topics, topics);
    return batch;
  }
}
