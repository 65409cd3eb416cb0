package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import lantern.outbox.Backlog.Line;
import lantern.outbox.Backlog.Turn;
import lantern.outbox.Resets.Request;

/**
 * Drops the rows that cannot follow a board's reset, before {@link Resets} takes its lock. It reads
 * a round's worth at a time and holds no board, so a backlog of any size delays no edit.
 */
final class Sieve {
  private static final System.Logger LOG = System.getLogger(Sieve.class.getName());

  /** The reset alone stands for a board's older edits. */
  static final int MAX_KEPT_EDITS = 1_000;

  /** The data of the row that stands for the dropped ones until the reset. */
  static final String MARK = "{\"lantern\": \"dropped\"}";

  /**
   * It runs after the rows were read. So if the stuck row is still there, no reset has renumbered
   * them, and any that are still there to drop had as many edits behind them as this counts.
   */
  private static final String SURVEY =
      """
      select exists (select from outbox
          where topic = given.topic and seq = given.seq and xmin = given.written_by::xid),
        (select seq from outbox where topic = given.topic and seq between 1
          and coalesce((select seq from boards where topic = given.topic), ?)
          order by seq desc offset ? limit 1),
        (select max(seq) from outbox where topic = given.topic)
      from unnest(?, ?, ?) with ordinality given (topic, seq, written_by, place) order by place""";

  /**
   * A row below 0 makes any relay reset the board, even if this one dies. One that is already there
   * will do, if no reset can take it before this commits.
   */
  private static final String LEAVE_MARK =
      """
      insert into outbox (topic, seq, data)
      select topic, -txid_current(), ?::json from unnest(?) given (topic)
      where not exists (
        select from outbox where topic = given.topic and seq < 0 for key share skip locked)
      on conflict do nothing""";

  private record Survey(boolean isStuck, long firstKeptSeq, long lastSeq) {}

  /** How far one board has been read. */
  private static final class Pass {
    final Request request;
    long fromSeq;

    /**
     * Its last row when the pass began. A board that is edited without a pause has no other end.
     */
    long lastSeq = Long.MAX_VALUE;

    /** The highest that a row which stays tells the reset to pass. */
    long numberToPass;

    int kept;
    long read;
    long dropped;
    boolean isOver;

    Pass(Request request, long fromSeq) {
      this.request = request;
      this.fromSeq = fromSeq;
    }
  }

  private final Database database;
  private final Permits permits;
  private final ObjIntConsumer<Request> sifted;

  /**
   * The board that has had least goes first, so a short one waits for no backlog. Guarded by this.
   */
  private final PriorityQueue<Pass> passes = new PriorityQueue<>(comparingLong(pass -> pass.read));

  /** Those of the passes, and of the step under way. Guarded by this. */
  private final Set<String> topics = new HashSet<>();

  /**
   * @param sifted is told how many rows the board has left
   */
  Sieve(Database database, Permits permits, ObjIntConsumer<Request> sifted) {
    this.database = database;
    this.permits = permits;
    this.sifted = sifted;
  }

  /**
   * @param fromSeq where to begin. Deleted rows stay in the index while any older snapshot lasts
   */
  synchronized void add(Request request, long fromSeq) {
    if (topics.add(request.topic())) passes.add(new Pass(request, fromSeq));
    notifyAll();
  }

  /** If it fails, the boards ask again after their rest. */
  Duration step() throws SQLException, InterruptedException {
    var batch = take();
    try {
      database.change(sql -> sift(sql, batch));
    } catch (SQLException | RuntimeException e) {
      batch.forEach(this::forget);
      throw e;
    }
    for (var pass : batch) {
      if (pass.isOver) finish(pass);
      else goOn(pass);
    }
    return Duration.ZERO;
  }

  /** The more that boards have turned out to have, the fewer share a step. */
  private synchronized List<Pass> take() throws InterruptedException {
    while (passes.isEmpty()) wait();
    long rowsEach = Math.clamp(4 * passes.element().read, Resets.FEW_ROWS, MAX_KEPT_EDITS);
    var batch = new ArrayList<Pass>();
    while (batch.size() < Rows.READ_MAX_ROWS / rowsEach && !passes.isEmpty()) {
      batch.add(passes.remove());
    }
    return batch;
  }

  private synchronized void goOn(Pass pass) {
    passes.add(pass);
  }

  private synchronized void forget(Pass pass) {
    topics.remove(pass.request.topic());
  }

  private void finish(Pass pass) {
    forget(pass);
    if (pass.dropped > 0) {
      var dropped =
          "%s: its reset stands for %s rows that are unfit to send, or before its last %s";
      LOG.log(WARNING, dropped.formatted(pass.request.topic(), pass.dropped, MAX_KEPT_EDITS));
    }
    sifted.accept(pass.request, pass.kept);
  }

  private void sift(Sql sql, List<Pass> batch) throws SQLException {
    Schema.incarnation(sql);
    var turns = batch.stream().map(pass -> new Turn(pass.request.topic(), pass.fromSeq)).toList();
    var source = batch.getFirst().request.stuck().source();
    var read = Rows.oldest(sql, turns, Line.USUAL.roundMaxBytes, source);
    var byTopic = read.rows().stream().collect(groupingBy(Row::topic));
    for (var pass : batch) {
      pass.isOver = byTopic.getOrDefault(pass.request.topic(), List.of()).size() < read.limit();
    }
    var found = batch.stream().filter(pass -> byTopic.containsKey(pass.request.topic())).toList();
    var surveys = survey(sql, found.stream().map(pass -> pass.request.stuck()).toList());
    var unwanted = new ArrayList<Row>();
    for (int i = 0; i < found.size(); i++) {
      var pass = found.get(i);
      var rows = byTopic.getOrDefault(pass.request.topic(), List.of());
      if (surveys.get(i).isStuck()) unwanted.addAll(advance(pass, rows, surveys.get(i)));
      else pass.isOver = true;
    }
    var dropped =
        Rows.delete(sql, unwanted).stream().collect(groupingBy(topic -> topic, counting()));
    if (dropped.isEmpty()) return;
    sql.execute(LEAVE_MARK, MARK, textArray(dropped.keySet(), topic -> topic));
    for (var pass : found) pass.dropped += dropped.getOrDefault(pass.request.topic(), 0L);
  }

  private static List<Survey> survey(Sql sql, List<Row> stuck) throws SQLException {
    return sql.query(
        SURVEY,
        row -> new Survey(row.getBoolean(1), row.getLong(2), row.getLong(3)),
        Long.MAX_VALUE,
        MAX_KEPT_EDITS - 1,
        textArray(stuck, Row::topic),
        numberArray(stuck, Row::seq),
        textArray(stuck, Row::xmin));
  }

  /** Returns the rows to drop. */
  private List<Row> advance(Pass pass, List<Row> rows, Survey survey) {
    var unwanted = new ArrayList<Row>();
    for (var row : rows) {
      if (stays(row, pass, survey)) {
        pass.kept++;
        pass.numberToPass = Math.max(pass.numberToPass, row.numberToPass());
      } else {
        unwanted.add(row);
      }
    }
    pass.read += rows.size();
    pass.lastSeq = Math.min(pass.lastSeq, survey.lastSeq());
    pass.isOver |= rows.getLast().seq() >= pass.lastSeq;
    pass.fromSeq = rows.getLast().seq() + 1;
    return unwanted;
  }

  private boolean stays(Row row, Pass pass, Survey survey) {
    if (row.seq() == pass.request.stuck().seq() || row.seq() == 0) return true;
    if (row.seq() < 0) return row.data().equals(MARK) || row.numberToPass() > pass.numberToPass;
    if (row.seq() < survey.firstKeptSeq() || row.isReset() || !permits.fits(row)) return false;
    var refused = pass.request.refused();
    return refused == null || !DataSize.of(row.data()).isAtLeast(refused);
  }
}
