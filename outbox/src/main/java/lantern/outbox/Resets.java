package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.stream.Collectors.groupingBy;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resets boards, in batches. That takes a board's lock, which the application may hold for long, so
 * it has a thread of its own, and it never waits for one board while it holds another. The {@link
 * Sieve} goes first, so that a transaction here has a bounded number of rows to change.
 */
final class Resets {
  private static final System.Logger LOG = System.getLogger(Resets.class.getName());
  private static final int BATCH_MAX_BOARDS = 500;

  /**
   * A batch has this many rows of longer boards, and may have as many that came since the sieve.
   */
  static final int BATCH_MAX_ROWS = 4_000;

  /** A board with no more than this joins any batch. */
  static final int FEW_ROWS = BATCH_MAX_ROWS / BATCH_MAX_BOARDS;

  private static final Duration REST = Duration.ofSeconds(5);

  /**
   * Holds off edits. Gives true for a board that it holds, and null for one that does not exist.
   */
  private static final String LOCK =
      """
      select coalesce(
        (select true from boards where topic = given.topic for no key update %s),
        (select false from boards where topic = given.topic))
      from unnest(?) with ordinality given (topic, place) order by place""";

  private static final String OUTGROWN =
      """
      select topic from unnest(?, ?) given (topic, room)
      where exists (select from outbox where topic = given.topic and seq > 0 offset room)""";

  /**
   * @param stuck the row that cannot be published. If it has gone, another relay has dealt with it
   * @param isBad the row's data is at fault, so it is not kept
   * @param refused its size, if that was refused unforeseen, as by a proxy. No larger row is kept
   * @param head the number to move past
   * @param cause for the log, unless this is routine
   */
  record Request(
      String topic,
      Row stuck,
      boolean isBad,
      @Nullable DataSize refused,
      long head,
      @Nullable String cause) {}

  /** A request, with the number of rows that the sieve left its board. */
  private record Sifted(Request request, int rows) {
    String topic() {
      return request.topic();
    }
  }

  private enum Lock {
    HELD,
    BUSY,
    NO_BOARD;

    static Lock of(ResultSet row) throws SQLException {
      return row.getBoolean(1) ? HELD : row.wasNull() ? NO_BOARD : BUSY;
    }
  }

  /** What one transaction did. Outgrown boards have had too many rows since the sieve. */
  private record Outcome(Map<String, Lock> locks, Set<String> outgrown, List<Request> reset) {}

  private record Refused(Sifted board, long dueNanos) {}

  /** One of the boards that a transaction was resetting, at least, has made it fail. */
  private static final class Refusal extends SQLException {
    private static final long serialVersionUID = 1;

    Refusal(SQLException cause) {
      super(cause.getMessage(), cause.getSQLState(), cause);
    }
  }

  final AtomicLong count = new AtomicLong();
  final Sieve sieve;

  private final Database database;
  private final Consumer<String> done;

  /** Guarded by this. Only boards in a {@link Backlog} ask, which bounds it. */
  private final Map<String, Sifted> requests = new LinkedHashMap<>();

  /** Boards whose reset was refused. Each is tried alone, between batches. Guarded by this. */
  private final SequencedMap<String, Refused> refused = new LinkedHashMap<>();

  private long quietUntilNanos = System.nanoTime();

  Resets(Database database, Permits permits, Consumer<String> done) {
    this.database = database;
    this.done = done;
    this.sieve = new Sieve(database, permits, (request, rows) -> queue(new Sifted(request, rows)));
  }

  synchronized void request(Request request) {
    if (!refused.containsKey(request.topic()) && !requests.containsKey(request.topic())) {
      sieve.add(request, request.stuck().seq());
    }
  }

  private synchronized void queue(Sifted board) {
    if (!refused.containsKey(board.topic())) requests.putIfAbsent(board.topic(), board);
  }

  Duration work() throws SQLException {
    var due = takeRefused();
    if (!due.isEmpty()) attempt(due, "skip locked").forEach(this::queue);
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
    busy.forEach(this::queue);
    return Duration.ZERO;
  }

  private synchronized List<Sifted> take() {
    var batch = new ArrayList<Sifted>();
    int rows = 0;
    for (var board : requests.values()) {
      if (batch.size() == BATCH_MAX_BOARDS) break;
      if (board.rows() > FEW_ROWS) {
        if (rows > 0 && rows + board.rows() > BATCH_MAX_ROWS) continue;
        rows += board.rows();
      }
      batch.add(board);
    }
    batch.forEach(board -> requests.remove(board.topic()));
    return batch;
  }

  private synchronized List<Sifted> takeRefused() {
    var first = refused.firstEntry();
    if (first == null || System.nanoTime() - first.getValue().dueNanos() < 0) return List.of();
    refused.remove(first.getKey());
    return List.of(first.getValue().board());
  }

  private synchronized void rest(Sifted board, Refusal refusal) {
    // Thousands may be refused, again and again.
    if (System.nanoTime() - quietUntilNanos > 0) {
      LOG.log(WARNING, "cannot reset " + board.topic() + ": " + refusal.getMessage());
      quietUntilNanos = System.nanoTime() + REST.toNanos();
    }
    requests.remove(board.topic());
    refused.putLast(board.topic(), new Refused(board, System.nanoTime() + REST.toNanos()));
  }

  /** Halves a batch that is refused. Returns the requests whose boards it could not lock. */
  private List<Sifted> attempt(List<Sifted> batch, String ifLocked) throws SQLException {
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

  private List<Sifted> attemptTogether(List<Sifted> batch, String ifLocked) throws SQLException {
    var outcome = database.transaction(sql -> lockAndReset(sql, batch, ifLocked));
    count.addAndGet(outcome.reset().size());
    for (var one : outcome.reset()) {
      if (one.cause() != null) LOG.log(WARNING, "resetting " + one.topic() + ": " + one.cause());
    }
    var busy = new ArrayList<Sifted>();
    for (var board : batch) {
      if (outcome.locks().get(board.topic()) == Lock.BUSY) busy.add(board);
      else if (outcome.outgrown().contains(board.topic()))
        sieve.add(board.request(), Long.MIN_VALUE);
      else done.accept(board.topic());
    }
    return busy;
  }

  private static Outcome lockAndReset(Sql sql, List<Sifted> batch, String ifLocked)
      throws SQLException {
    Schema.incarnation(sql);
    var locks = new HashMap<String, Lock>();
    var found = sql.query(LOCK.formatted(ifLocked), Lock::of, textArray(batch, Sifted::topic));
    for (int i = 0; i < batch.size(); i++) locks.put(batch.get(i).topic(), found.get(i));
    var free = batch.stream().filter(board -> locks.get(board.topic()) != Lock.BUSY).toList();
    var stuck =
        Set.copyOf(Rows.lock(sql, free.stream().map(one -> one.request().stuck()).toList()));
    var due = free.stream().filter(board -> stuck.contains(board.topic())).toList();
    var room = numberArray(due, board -> board.rows() + BATCH_MAX_ROWS / due.size());
    var outgrown = Set.copyOf(sql.texts(OUTGROWN, textArray(due, Sifted::topic), room));
    var byLock =
        due.stream()
            .filter(board -> !outgrown.contains(board.topic()))
            .map(Sifted::request)
            .collect(groupingBy(request -> locks.get(request.topic())));
    try {
      var reset =
          new ArrayList<>(Renumbering.ofHeld(sql, byLock.getOrDefault(Lock.HELD, List.of())));
      reset.addAll(Renumbering.ofDeleted(sql, byLock.getOrDefault(Lock.NO_BOARD, List.of())));
      return new Outcome(locks, outgrown, reset);
    } catch (SQLException e) {
      throw new Refusal(e);
    }
  }
}
