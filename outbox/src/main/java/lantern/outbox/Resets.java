package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves boards' numbers past Lantern's, and leaves a reset as their first row. Their waiting edits
 * follow it under new numbers: a page's next snapshot holds them, but a feed needs each. That takes
 * a board's lock, which the application may hold for long, so it has a thread of its own, and it
 * never waits for one board while it holds another.
 */
final class Resets {
  private static final System.Logger LOG = System.getLogger(Resets.class.getName());
  private static final int BATCH_MAX_BOARDS = 500;

  /** The reset alone stands for a board's older edits. This bounds how long its lock is held. */
  private static final int MAX_KEPT_EDITS = 1_000;

  private static final Duration REST = Duration.ofSeconds(5);

  /** Holds off edits. A board that does not exist counts as locked. */
  private static final String LOCK =
      """
      select topic from unnest(?) given (topic) where coalesce(
        (select true from boards where topic = given.topic for no key update %s),
        (select false from boards where topic = given.topic), true)""";

  /**
   * Raises each head to any number that another relay may be about to send for a deletion, and to
   * any that a snapshot of a board that was deleted or numbered back may have.
   */
  private static final String HEADS =
      """
      select greatest(head,
        (select substring(data::text from ?)::bigint from outbox where topic = given.topic and seq = 0),
        (select %1$s - min(seq) from outbox where topic = given.topic and seq between %1$s - %2$s and %1$s),
        (select max(seq) from outbox where topic = given.topic and seq between 1 and %2$s
          and not exists (select from boards where topic = given.topic)))
      from unnest(?, ?) with ordinality given (topic, head, place) order by place"""
          .formatted(Row.LEFT, Row.MAX_TO_PASS);

  /** Each board's own number, and how many of its rows may be edits to keep. */
  private static final String WAITING =
      """
      select coalesce(board_seq, 0), (select count(*) from (
        select from outbox where topic = given.topic and seq between 1 and board_seq limit %d) edits)
      from unnest(?) with ordinality given (topic, place),
        lateral (select (select seq from boards where topic = given.topic) as board_seq) board
      order by place"""
          .formatted(MAX_KEPT_EDITS);

  /**
   * The last edit takes the board's number, and the reset the one before the first. All are above
   * any number that Lantern or a snapshot has had, even if a trigger has changed the board's.
   */
  private static final String RENUMBER =
      """
      with waited as (delete from outbox where topic = any (?) returning topic, seq, data),
      moved as (
        select topic, old_seq, greatest(old_seq, head) as used,
          (select seq from boards where topic = given.topic) as new_seq
        from unnest(?, ?, ?) given (topic, old_seq, head)),
      edits as (
        select * from (
          select moved.topic, data, used,
            new_seq + 1 - row_number() over (partition by moved.topic order by seq desc) as seq
          from waited join moved on waited.topic = moved.topic
          where seq between 1 and old_seq and case when pg_column_size(data) < 1e6
            then octet_length(data::text) <= 262144 and data::text <> '{"lantern": "reset"}' end) numbered
        where seq > used + 1),
      kept as (insert into outbox (topic, seq, data) select topic, seq, data from edits)
      insert into outbox (topic, seq, data)
      select topic, coalesce(first_edit - 1, new_seq), '{"lantern": "reset"}'
      from moved left join (select topic, min(seq) as first_edit from edits group by 1) firsts using (topic)
      where new_seq is not null on conflict do nothing""";

  private static final String UNMOVED =
      """
      select 'a trigger keeps its seq from moving past ' || given.head || ', or it was just made'
      from unnest(?, ?) given (topic, head)
      where (select seq from boards where topic = given.topic) <= given.head limit 1""";

  /**
   * @param stuck the row that cannot be published. If it has gone, another relay has dealt with it
   * @param isBad the row's data is at fault, so it is not kept
   * @param head the number to move past
   * @param cause for the log, unless this is routine
   */
  record Request(String topic, Row stuck, boolean isBad, long head, @Nullable String cause) {}

  private record Waiting(long boardSeq, long edits) {}

  private record Refused(Request request, long dueNanos) {}

  /** One of the boards that a transaction was resetting, at least, has made it fail. */
  private static final class Refusal extends SQLException {
    private static final long serialVersionUID = 1;

    Refusal(SQLException cause) {
      super(cause.getMessage(), cause.getSQLState(), cause);
    }
  }

  final AtomicLong count = new AtomicLong();

  private final Database database;
  private final Consumer<String> done;

  /** Guarded by this. Only boards in a {@link Backlog} ask, which bounds it. */
  private final Map<String, Request> requests = new LinkedHashMap<>();

  /** Boards whose reset was refused. Each is tried alone, between batches. Guarded by this. */
  private final SequencedMap<String, Refused> refused = new LinkedHashMap<>();

  private long quietUntilNanos = System.nanoTime();

  Resets(Database database, Consumer<String> done) {
    this.database = database;
    this.done = done;
  }

  synchronized void request(Request request) {
    if (!refused.containsKey(request.topic())) requests.putIfAbsent(request.topic(), request);
  }

  Duration work() throws SQLException {
    var due = takeRefused();
    if (!due.isEmpty()) attempt(due, "skip locked").forEach(this::request);
    var batch = take();
    if (batch.isEmpty()) return due.isEmpty() ? OutboxPoller.POLL_EVERY : Duration.ZERO;
    var busy = attempt(batch, "skip locked");
    if (busy.isEmpty()) return Duration.ZERO;
    // A board that is edited without a pause is always locked, so one joins the queue for its lock.
    var first = busy.removeFirst();
    try {
      attempt(List.of(first), "");
    } catch (SQLException e) {
      if (!Database.isLockTimeout(e)) throw e;
      busy.add(first);
    }
    busy.forEach(this::request);
    return Duration.ZERO;
  }

  private synchronized List<Request> take() {
    var batch = requests.values().stream().limit(BATCH_MAX_BOARDS).toList();
    batch.forEach(request -> requests.remove(request.topic()));
    return batch;
  }

  private synchronized List<Request> takeRefused() {
    var first = refused.firstEntry();
    if (first == null || System.nanoTime() - first.getValue().dueNanos() < 0) return List.of();
    refused.remove(first.getKey());
    return List.of(first.getValue().request());
  }

  private synchronized void rest(Request request, Refusal refusal) {
    // Thousands may be refused, again and again.
    if (System.nanoTime() - quietUntilNanos > 0) {
      LOG.log(WARNING, "cannot reset " + request.topic() + ": " + refusal.getMessage());
      quietUntilNanos = System.nanoTime() + REST.toNanos();
    }
    requests.remove(request.topic());
    refused.putLast(request.topic(), new Refused(request, System.nanoTime() + REST.toNanos()));
  }

  /** Halves a batch that is refused. Returns the requests whose boards it could not lock. */
  private List<Request> attempt(List<Request> batch, String ifLocked) throws SQLException {
    try {
      return attemptTogether(batch, ifLocked);
    } catch (Refusal e) {
      if (batch.size() == 1) {
        rest(batch.getFirst(), e);
        return new ArrayList<>();
      }
      int half = batch.size() / 2;
      var busy = attempt(batch.subList(0, half), ifLocked);
      busy.addAll(attempt(batch.subList(half, batch.size()), ifLocked));
      return busy;
    }
  }

  private List<Request> attemptTogether(List<Request> batch, String ifLocked) throws SQLException {
    var lock = LOCK.formatted(ifLocked);
    var locked = new ArrayList<Request>();
    database.change(
        sql -> {
          Schema.incarnation(sql);
          locked.addAll(among(batch, sql.texts(lock, textArray(batch, Request::topic))));
          var stuck = Rows.lock(sql, locked.stream().map(Request::stuck).toList());
          Rows.delete(sql, locked.stream().filter(Request::isBad).map(Request::stuck).toList());
          try {
            reset(sql, among(batch, stuck));
          } catch (SQLException e) {
            throw new Refusal(e);
          }
        });
    locked.forEach(request -> done.accept(request.topic()));
    var busy = new ArrayList<>(batch);
    busy.removeAll(Set.copyOf(locked));
    return busy;
  }

  /**
   * A deleted board's reset has a number too. A page that loads an old copy of the board is then
   * behind that reset, and loads again; and a relay that sends it late is refused.
   */
  private void reset(Sql sql, List<Request> batch) throws SQLException {
    var topics = textArray(batch, Request::topic);
    var heads =
        sql.query(
            HEADS, row -> row.getLong(1), Row.GONE, topics, numberArray(batch, Request::head));
    var numbers = numberArray(heads, Long::longValue);
    var waiting = sql.query(WAITING, row -> new Waiting(row.getLong(1), row.getLong(2)), topics);
    var moved =
        sql.texts(
            """
        update boards set seq = greatest(seq, given.head) + 1 + given.edits
        from unnest(?, ?, ?) given (topic, head, edits)
        where boards.topic = given.topic and boards.topic = any (?)
        returning boards.topic""",
            topics,
            numbers,
            numberArray(waiting, Waiting::edits),
            topics);
    // The application's triggers may have changed those rows again, which must not ask for another.
    sql.execute("set constraints all immediate");
    sql.refuseAny(UNMOVED, topics, numbers);
    sql.execute(RENUMBER, topics, topics, numberArray(waiting, Waiting::boardSeq), numbers);
    // Nothing holds a deleted board, so it may have been made again since the update.
    sql.execute(
        """
        insert into outbox (topic, seq, data)
        select topic, 0, format('{"lantern_gone": %s}', head + 1)::json
        from unnest(?, ?) given (topic, head)
        where topic <> all (?) on conflict do nothing""",
        topics, numbers, textArray(moved, topic -> topic));
    count.addAndGet(batch.size());
    for (var one : batch) {
      if (one.cause() != null) LOG.log(WARNING, "resetting " + one.topic() + ": " + one.cause());
    }
  }

  private static List<Request> among(List<Request> batch, List<String> topics) {
    var wanted = Set.copyOf(topics);
    return batch.stream().filter(request -> wanted.contains(request.topic())).toList();
  }
}
