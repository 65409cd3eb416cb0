package lantern.outbox;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** The boards of one home that have rows waiting, and since when. Safe on any thread. */
final class Backlog {
  /** The rest wait in the database, and are offered again. */
  private static final int MAX_BOARDS = 100_000;

  /** A refusal splits the request that it is in, so a refused board sits out for a while. */
  private static final Duration REST = Duration.ofSeconds(5);

  private static final Duration CURRENT_FOR = Duration.ofSeconds(2);
  private static final long NO_ROWS = Long.MAX_VALUE;

  /**
   * A board that has been taken, and must be given back.
   *
   * @param fromSeq no row is known to wait before this. Deleted rows stay in the index while any
   *     older snapshot lasts, and a read from here does not meet them
   */
  record Turn(String topic, long fromSeq, long takenNanos) {}

  private static final class Board {
    long fromSeq = NO_ROWS;

    /** When it was last seen to have no row waiting, or first seen to have one. */
    long sinceNanos = System.nanoTime();

    long offeredNanos;
    long restsUntilNanos = sinceNanos;
    boolean taken;
  }

  private final Map<String, Board> boards = new HashMap<>();
  private final SequencedSet<String> ready = new LinkedHashSet<>();

  private final long madeNanos = System.nanoTime();
  private boolean scanned;
  private long polledNanos = madeNanos - CURRENT_FOR.toNanos();

  /** Says that the board has a row with this number. */
  synchronized void offer(String topic, long seq) {
    if (boards.size() >= MAX_BOARDS && !boards.containsKey(topic)) return;
    var board = boards.computeIfAbsent(topic, _ -> new Board());
    board.offeredNanos = System.nanoTime();
    queue(topic, board, seq);
  }

  /** A scan of the whole outbox began at this time, so a board not offered since has no rows. */
  synchronized void scannedSince(long nanos) {
    scanned |= nanos - madeNanos > 0;
    boards.values().removeIf(board -> !board.taken && board.offeredNanos - nanos < 0);
    ready.removeIf(topic -> !boards.containsKey(topic));
  }

  /** Every row that was committed before this time has been offered, if it was new. */
  synchronized void polledAt(long nanos) {
    polledNanos = nanos;
  }

  /** Whether it knows of the rows that are older than itself, and of all but the newest since. */
  synchronized boolean isCurrent() {
    return scanned && System.nanoTime() - polledNanos < CURRENT_FOR.toNanos();
  }

  /** Waits for at least one board. */
  synchronized List<Turn> take(int max) throws InterruptedException {
    while (ready.isEmpty()) wait();
    var turns = new ArrayList<Turn>();
    while (turns.size() < max && !ready.isEmpty()) {
      var topic = ready.removeFirst();
      var board = board(topic);
      turns.add(new Turn(topic, board.fromSeq, System.nanoTime()));
      board.fromSeq = NO_ROWS;
      board.taken = true;
    }
    return turns;
  }

  /** All the rows that the board had when it was taken have gone. */
  synchronized void drained(Turn turn) {
    var board = board(turn.topic());
    board.sinceNanos = turn.takenNanos();
    if (board.fromSeq == NO_ROWS) boards.remove(turn.topic());
    else again(turn, NO_ROWS);
  }

  synchronized void again(Turn turn, long fromSeq) {
    var board = board(turn.topic());
    board.taken = false;
    queue(turn.topic(), board, fromSeq);
  }

  /** It is queued by the first offer after its rest, or by {@link #wake}. */
  synchronized void rest(Turn turn) {
    board(turn.topic()).restsUntilNanos = System.nanoTime() + REST.toNanos();
    again(turn, turn.fromSeq());
  }

  synchronized void wake(String topic) {
    var board = boards.get(topic);
    if (board == null) return;
    board.restsUntilNanos = System.nanoTime();
    queue(topic, board, 0);
  }

  synchronized int size() {
    return boards.size();
  }

  /** How long some board has had rows waiting without a break. */
  synchronized Duration oldest() {
    long now = System.nanoTime();
    return Duration.ofNanos(
        boards.values().stream().mapToLong(board -> now - board.sinceNanos).max().orElse(0));
  }

  synchronized List<String> waitingOver(Duration time, int max) {
    long now = System.nanoTime();
    return boards.entrySet().stream()
        .filter(entry -> now - entry.getValue().sinceNanos > time.toNanos())
        .limit(max)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void queue(String topic, Board board, long seq) {
    board.fromSeq = Math.min(board.fromSeq, seq);
    if (board.taken || System.nanoTime() - board.restsUntilNanos < 0) return;
    ready.add(topic);
    notifyAll();
  }

  private Board board(String topic) {
    return requireNonNull(boards.get(topic));
  }
}
