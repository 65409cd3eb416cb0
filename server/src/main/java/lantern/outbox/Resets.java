package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves boards' numbers past Lantern's, and leaves a reset as their only row. That takes a board's
 * lock, which the application may hold for long, so it has a thread of its own, and it never waits
 * for one board while it holds another.
 */
final class Resets {
  private static final System.Logger LOG = System.getLogger(Resets.class.getName());
  private static final int BATCH_MAX_BOARDS = 500;

  /** Whatever asked for one that is dropped will ask again. */
  private static final int MAX_REQUESTS = 100_000;

  /**
   * @param head the number to move past
   * @param stuck the row that cannot be published, without its data. If it has gone, another relay
   *     has dealt with it. With none, the board is reset if it is behind the head
   * @param cause for the log, unless this is routine
   */
  record Request(String topic, long head, @Nullable Row stuck, @Nullable String cause) {
    static Request replacing(Row row, long head, @Nullable String cause) {
      var name = new Row(row.topic(), row.seq(), "", row.writer(), row.generation());
      return new Request(row.topic(), head, name, cause);
    }

    static Request ifBehind(String topic, long head) {
      return new Request(topic, head, null, "its number went back");
    }
  }

  private record Outcome(Set<String> locked, List<Request> reset) {}

  private final Database database;
  private final Consumer<String> done;
  private final AtomicLong count = new AtomicLong();

  // Guarded by this.
  private final SequencedMap<String, Request> requests = new LinkedHashMap<>();

  Resets(Database database, Consumer<String> done) {
    this.database = database;
    this.done = done;
  }

  synchronized void request(Request request) {
    if (requests.size() < MAX_REQUESTS) requests.putIfAbsent(request.topic(), request);
    notifyAll();
  }

  long count() {
    return count.get();
  }

  Duration work() throws SQLException, InterruptedException {
    var busy = attempt(take(), "skip locked");
    if (busy.isEmpty()) return Duration.ZERO;
    // A board that is edited without a pause is always locked, so one joins the queue for its lock.
    try {
      attempt(List.of(busy.getFirst()), "");
      busy.removeFirst();
    } catch (SQLException e) {
      if (!Database.isLockTimeout(e)) throw e;
      busy.addLast(busy.removeFirst());
    }
    busy.forEach(this::request);
    return Duration.ZERO;
  }

  private synchronized List<Request> take() throws InterruptedException {
    while (requests.isEmpty()) wait();
    var batch = new ArrayList<Request>();
    while (batch.size() < BATCH_MAX_BOARDS && !requests.isEmpty()) {
      batch.add(requests.pollFirstEntry().getValue());
    }
    return batch;
  }

  /** Returns the requests whose boards it could not lock. */
  private List<Request> attempt(List<Request> batch, String ifLocked) throws SQLException {
    var outcome =
        database.transaction(
            sql -> {
              Schema.incarnation(sql);
              var locked = lock(sql, batch, ifLocked);
              var due = stillDue(sql, among(batch, locked));
              reset(sql, due);
              return new Outcome(locked, due);
            });
    count.addAndGet(outcome.reset().size());
    for (var one : outcome.reset()) {
      if (one.cause() != null) LOG.log(WARNING, "resetting " + one.topic() + ": " + one.cause());
    }
    outcome.locked().forEach(done);
    var busy = new ArrayList<>(batch);
    busy.removeIf(request -> outcome.locked().contains(request.topic()));
    return busy;
  }

  /** Holds off edits. A board that does not exist counts as locked. */
  private static Set<String> lock(Sql sql, List<Request> batch, String ifLocked)
      throws SQLException {
    var query =
        """
        select topic from unnest(?) given (topic) where coalesce(
          (select true from boards where topic = given.topic for no key update %s),
          (select false from boards where topic = given.topic), true)""";
    return Set.copyOf(sql.texts(query.formatted(ifLocked), textArray(batch, Request::topic)));
  }

  private static List<Request> stillDue(Sql sql, List<Request> batch) throws SQLException {
    var stuck = batch.stream().map(Request::stuck).filter(Objects::nonNull).toList();
    var topics = new ArrayList<>(Rows.delete(sql, stuck));
    topics.addAll(behind(sql, batch.stream().filter(one -> one.stuck() == null).toList()));
    return among(batch, Set.copyOf(topics));
  }

  /** The boards that are behind these heads, which Lantern cannot have had from this database. */
  static List<String> behind(Sql sql, List<Request> batch) throws SQLException {
    return sql.texts(
        """
        select topic from unnest(?, ?) given (topic, head)
        where (select seq from boards where topic = given.topic) < head""",
        textArray(batch, Request::topic),
        numberArray(batch, Request::head));
  }

  private static void reset(Sql sql, List<Request> batch) throws SQLException {
    if (batch.isEmpty()) return;
    var topics = textArray(batch, Request::topic);
    sql.execute(
        """
        update boards set seq = greatest(seq, head) + 1 from unnest(?, ?) given (topic, head)
        where boards.topic = given.topic and boards.topic = any (?);
        delete from outbox where topic = any (?);
        insert into outbox (topic, seq, data)
        select topic, coalesce((select seq from boards where topic = given.topic), 0), ?::json
        from unnest(?) given (topic) on conflict do nothing""",
        topics,
        numberArray(batch, Request::head),
        topics,
        topics,
        Row.RESET,
        topics);
  }

  static List<Request> among(List<Request> batch, Set<String> topics) {
    return batch.stream().filter(request -> topics.contains(request.topic())).toList();
  }
}
