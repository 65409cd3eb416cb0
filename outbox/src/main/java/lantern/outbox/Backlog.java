package lantern.outbox;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The boards of one home that have rows waiting, and since when. Safe on any thread. */
final class Backlog {
  /** The rest wait in the database, and are offered again. */
  private static final int MAX_BOARDS = 100_000;

  /** A board whose row was not stored sits out for this long. */
  private static final Duration REST = Duration.ofSeconds(5);

  private static final long NO_ROWS = Long.MAX_VALUE;

  /**
   * A refusal splits the request that it is in, down to one for each refused board. So boards that
   * are likely to be refused queue apart, and are sent apart.
   */
  enum Line {
    USUAL(1_000, 4 << 20),
    DOUBTFUL(100, 256 << 10);

    final int roundMaxBoards;
    final int roundMaxBytes;

    Line(int roundMaxBoards, int roundMaxBytes) {
      this.roundMaxBoards = roundMaxBoards;
      this.roundMaxBytes = roundMaxBytes;
    }
  }

  /**
   * A board that has been taken, and must be given back.
   *
   * @param fromSeq no row is known to wait before this. Deleted rows stay in the index while any
   *     older snapshot lasts, and a read from here does not meet them
   */
  record Turn(String topic, long fromSeq) {}

  /**
   * The boards that are late.
   *
   * @param longest null if a row may have waited for any time
   * @param topics null if they are too many, or if any board may be one
   */
  record Late(@Nullable Duration longest, @Nullable List<String> topics) {
    static final Late UNKNOWN = new Late(null, null);
  }

  /** Its times are those of {@link #now}. */
  private static final class Board {
    long fromSeq = NO_ROWS;

    /** None of its rows is older than this. */
    long sinceNanos = Long.MAX_VALUE;

    /** The same, for the rows that will be left if its turn drains it. */
    long laterSinceNanos;

    long offeredNanos;
    long restsUntilNanos;
    boolean taken;
    boolean wasRefused;
  }

  private final Map<String, Board> boards = new HashMap<>();
  private final SequencedSet<String> usual = new LinkedHashSet<>();
  private final SequencedSet<String> doubtful = new LinkedHashSet<>();

  /** In the order in which their rests end. */
  private final SequencedSet<String> resting = new LinkedHashSet<>();

  private final Coverage coverage = new Coverage();
  private final long madeNanos = System.nanoTime();
  private final Predicate<String> isPermitted;

  Backlog(Predicate<String> isPermitted) {
    this.isPermitted = isPermitted;
  }

  /** Says that the board has a row with this number. */
  synchronized void offer(String topic, long seq) {
    if (boards.size() >= MAX_BOARDS && !boards.containsKey(topic)) {
      coverage.dropped(now());
      return;
    }
    var board = boards.computeIfAbsent(topic, _ -> new Board());
    board.sinceNanos = Math.min(board.sinceNanos, coverage.completeNanos());
    board.laterSinceNanos = Math.min(board.laterSinceNanos, coverage.completeNanos());
    board.offeredNanos = now();
    queue(topic, board, seq);
  }

  /** A scan of the whole outbox began at this time, so a board not offered since has no rows. */
  synchronized void scannedSince(long nanos) {
    long beganNanos = nanos - madeNanos;
    coverage.scanned(beganNanos);
    boards.values().removeIf(board -> !board.taken && board.offeredNanos < beganNanos);
    for (var topics : List.of(usual, doubtful, resting)) {
      topics.removeIf(topic -> !boards.containsKey(topic));
    }
  }

  /** A poll began at this time. If it was whole, it has offered every row that was new. */
  synchronized void polledAt(long nanos, boolean isWhole) {
    coverage.polled(nanos - madeNanos, isWhole, now());
  }

  synchronized boolean isCurrent() {
    return coverage.isCurrent(now());
  }

  /** Whether there may be rows that only a full scan would find, and a scan would help now. */
  synchronized boolean wantsScan() {
    return coverage.needsScan() && (boards.size() <= MAX_BOARDS / 2 || !coverage.wasScanned());
  }

  /** Waits for at least one board. */
  synchronized List<Turn> take(Line line) throws InterruptedException {
    var ready = line == Line.USUAL ? usual : doubtful;
    for (long nanos = endRests(); ready.isEmpty(); nanos = endRests()) {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    }
    var turns = new ArrayList<Turn>();
    while (turns.size() < line.roundMaxBoards && !ready.isEmpty()) {
      var topic = ready.removeFirst();
      var board = board(topic);
      turns.add(new Turn(topic, board.fromSeq));
      board.laterSinceNanos = now();
      board.fromSeq = NO_ROWS;
      board.taken = true;
    }
    return turns;
  }

  /** All the rows that the board had when it was taken have gone. */
  synchronized void drained(Turn turn) {
    var board = board(turn.topic());
    board.sinceNanos = board.laterSinceNanos;
    if (board.fromSeq == NO_ROWS) boards.remove(turn.topic());
    else again(turn, NO_ROWS);
  }

  synchronized void again(Turn turn, long fromSeq) {
    var board = board(turn.topic());
    board.taken = false;
    board.wasRefused = false;
    queue(turn.topic(), board, fromSeq);
  }

  /** It is queued again after its rest, or by {@link #wake}. */
  synchronized void rest(Turn turn, boolean wasRefused) {
    var board = board(turn.topic());
    board.restsUntilNanos = now() + REST.toNanos();
    resting.add(turn.topic());
    again(turn, turn.fromSeq());
    board.wasRefused = wasRefused;
  }

  synchronized void wake(String topic) {
    var board = boards.get(topic);
    if (board == null) return;
    resting.remove(topic);
    queue(topic, board, 0);
  }

  synchronized boolean has(String topic) {
    return boards.containsKey(topic);
  }

  synchronized int size() {
    return boards.size();
  }

  /** How long rows may have waited that it has not seen. The wait for a poll does not count. */
  synchronized Duration unseen() {
    var age = Duration.ofNanos(now() - coverage.completeNanos());
    return age.compareTo(Coverage.CURRENT_FOR) < 0 ? Duration.ZERO : age;
  }

  /** How long some board has had rows waiting without a break, or may have. */
  synchronized Duration oldest() {
    long now = now();
    var ages = boards.values().stream().mapToLong(board -> now - board.sinceNanos);
    return Duration.ofNanos(ages.reduce(unseen().toNanos(), Math::max));
  }

  synchronized List<String> waitingOver(Duration time, int max) {
    return waitingSinceBefore(now() - time.toNanos(), max);
  }

  /** The boards whose rows may have waited over this time. */
  synchronized Late late(Duration time, int maxListed) {
    long onTimeNanos = Math.max(now() - time.toNanos(), Coverage.UNKNOWN + 1);
    var topics = waitingSinceBefore(onTimeNanos, maxListed + 1);
    boolean seesAll = coverage.completeNanos() >= onTimeNanos;
    if (seesAll && topics.isEmpty()) return new Late(Duration.ZERO, topics);
    boolean knowsAges =
        coverage.completeNanos() != Coverage.UNKNOWN
            && waitingSinceBefore(Coverage.UNKNOWN + 1, 1).isEmpty();
    return new Late(
        knowsAges ? oldest() : null, seesAll && topics.size() <= maxListed ? topics : null);
  }

  private List<String> waitingSinceBefore(long nanos, int max) {
    return boards.entrySet().stream()
        .filter(entry -> entry.getValue().sinceNanos < nanos)
        .limit(max)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Nanoseconds since it was made. */
  private long now() {
    return System.nanoTime() - madeNanos;
  }

  private void queue(String topic, Board board, long seq) {
    board.fromSeq = Math.min(board.fromSeq, seq);
    if (board.taken || resting.contains(topic)) return;
    if (usual.contains(topic) || doubtful.contains(topic)) return;
    (board.wasRefused || !isPermitted.test(topic) ? doubtful : usual).add(topic);
    notifyAll();
  }

  /** Queues the boards whose rest is over. Returns how long it is before another's can be. */
  private long endRests() {
    while (!resting.isEmpty()) {
      var board = board(resting.getFirst());
      long leftNanos = board.restsUntilNanos - now();
      if (leftNanos > 0) return leftNanos;
      queue(resting.removeFirst(), board, NO_ROWS);
    }
    return REST.toNanos();
  }

  private Board board(String topic) {
    return requireNonNull(boards.get(topic));
  }
}
