package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.client.Receipt;
import lantern.outbox.Backlog.Line;
import lantern.outbox.Backlog.Turn;
import lantern.outbox.Resets.Request;

/** Publishes one home's rows on threads of its own, so that a home that is down delays no other. */
final class HomePublisher {
  private static final System.Logger LOG = System.getLogger(HomePublisher.class.getName());
  private static final Duration AWAIT_HEARTBEAT = Duration.ofMillis(100);
  private static final Set<String> BAD_DATA = Set.of(Failure.UNFIT, "too_large", "bad_request");
  private static final Set<String> REFUSED =
      Set.of("forbidden", "bad_topic", "bad_request", TooEarly.CODE);
  private static final Set<String> BUSY = Set.of("overloaded", "outcome_unknown", "timeout");

  final Backlog backlog;

  private final String name;
  private final Database database;
  private final Permits permits;
  private final Resets resets;
  private final Heartbeat heartbeat;
  private final Loop beats;
  private final List<Loop> others;
  private final AtomicLong published = new AtomicLong();
  private volatile String lastRefusal = "none was refused";

  HomePublisher(
      String name,
      Heartbeat heartbeat,
      Database database,
      Publishers publishers,
      Permits permits,
      Resets resets) {
    this.name = name;
    this.heartbeat = heartbeat;
    this.backlog = heartbeat.backlog;
    this.database = database;
    this.permits = permits;
    this.resets = resets;
    this.beats = new Loop("send heartbeats to " + name, heartbeat::beat);
    var claims = new Claims(name, heartbeat, database, publishers.claims(), permits);
    this.others =
        List.of(
            new Loop("relay rows to " + name, () -> round(Line.USUAL, publishers.rows())),
            new Loop(
                "retry refused rows in " + name,
                () -> round(Line.DOUBTFUL, publishers.doubtfulRows())),
            new Loop(
                "claim the boards of " + name,
                () -> failsHeartbeats() ? Heartbeat.EVERY : claims.step()));
  }

  void start() {
    beats.start();
    others.forEach(Loop::start);
  }

  void stop() {
    beats.stop();
    others.forEach(Loop::stop);
  }

  long lastGeneration() {
    return heartbeat.lastGeneration();
  }

  boolean failsHeartbeats() {
    return beats.trouble().isPresent();
  }

  Report.Home report() {
    var troubles = new ArrayList<String>();
    // A relay need not be allowed to publish to a home where it has no boards.
    if (backlog.size() > 0 || published.get() > 0) beats.trouble().ifPresent(troubles::add);
    others.forEach(loop -> loop.trouble().ifPresent(troubles::add));
    return Report.Home.of(
        name, backlog, lastRefusal, published.get(), heartbeat.generationsStarted.get(), troubles);
  }

  private Duration round(Line line, Publisher publisher) throws SQLException, InterruptedException {
    var turns = backlog.take(line);
    Optional<Rows.Read> read = Optional.empty();
    Map<String, Failure> failures = Map.of();
    try {
      var found = database.transaction(sql -> read(sql, turns, line));
      if (found.isEmpty()) return AWAIT_HEARTBEAT;
      failures = publish(found.get().rows(), publisher);
      read = found;
    } finally {
      if (read.isEmpty()) turns.forEach(turn -> backlog.again(turn, turn.fromSeq()));
    }
    settle(turns, read.get(), failures);
    // The publisher has retried these for a while, and other rows would only add to the load.
    boolean busy = failures.values().stream().anyMatch(failure -> BUSY.contains(failure.code()));
    return busy ? Loop.jittered(Loop.LONGEST_BACKOFF_MILLIS) : Duration.ZERO;
  }

  private Optional<Rows.Read> read(Sql sql, List<Turn> turns, Line line) throws SQLException {
    var source = heartbeat.current(sql);
    if (source.isEmpty()) return Optional.empty();
    var read = Rows.oldest(sql, turns, line.roundMaxBytes, source.get());
    // Each statement sees later commits, and pages ignore a new generation's row under an old
    // number.
    return source.get().isCurrent(sql) ? Optional.of(read) : Optional.empty();
  }

  /** Deletes the rows that were stored, and returns each board's first that was not. */
  private Map<String, Failure> publish(List<Row> rows, Publisher publisher) throws SQLException {
    var failures = new HashMap<String, Failure>();
    var receipts = new LinkedHashMap<Row, CompletableFuture<Receipt>>();
    var unsent = new HashMap<String, Failure>();
    for (var row : rows) {
      // Those behind a row that is not sent could only be refused, at the cost of the token's
      // limit.
      if (unsent.containsKey(row.topic())) continue;
      if (row.isFenced()) unsent.put(row.topic(), new Failure(row, "fenced", "", 0));
      else if (!permits.fits(row)) unsent.put(row.topic(), Failure.unfit(row));
      else receipts.put(row, row.publish(publisher));
    }
    var stored = new ArrayList<Row>();
    receipts.forEach(
        (row, receipt) -> {
          try {
            receipt.join();
            stored.add(row);
          } catch (CompletionException e) {
            failures.putIfAbsent(row.topic(), Failure.of(row, e));
          }
        });
    unsent.forEach(failures::putIfAbsent);
    if (!stored.isEmpty()) database.change(sql -> Rows.delete(sql, stored));
    published.addAndGet(stored.size());
    return failures;
  }

  private void settle(List<Turn> turns, Rows.Read read, Map<String, Failure> failures) {
    var byTopic = read.rows().stream().collect(groupingBy(Row::topic));
    var refusals = new HashMap<String, String>();
    // Boards that the limit in bytes left out go first next time.
    for (var turn :
        turns.stream().sorted(comparing(one -> byTopic.containsKey(one.topic()))).toList()) {
      var rows = byTopic.getOrDefault(turn.topic(), List.of());
      var failure = failures.get(turn.topic());
      if (failure == null) {
        if (rows.size() < read.limit()) backlog.drained(turn);
        else backlog.again(turn, rows.isEmpty() ? turn.fromSeq() : rows.getLast().seq() + 1);
      } else if (failure.isEarly() && turn.fromSeq() > 0) {
        backlog.again(turn, 0); // The board may have older rows that no scan has reached yet.
      } else {
        backlog.rest(turn, !failure.needsReset() && REFUSED.contains(failure.code()));
        if (failure.needsReset()) resets.request(failure.reset());
        else refusals.putIfAbsent(failure.code(), failure.message());
      }
    }
    for (var refusal : refusals.values()) {
      LOG.log(WARNING, "rows wait: " + refusal);
      lastRefusal = refusal;
    }
  }

  /** A board's first row that was not stored. */
  private record Failure(Row row, String code, String message, long head) {
    /** The board is being edited here, so its reset takes the topic over. */
    private static final String OTHER_OWNER = "other_owner";

    private static final String UNFIT = "unfit";

    static Failure unfit(Row row) {
      return new Failure(row, UNFIT, "data that is too large, too deep or ahead of its board", 0);
    }

    static Failure of(Row row, CompletionException failure) {
      if (!(failure.getCause() instanceof PublishException e)) return unfit(row);
      boolean hasOtherOwner = e.code().equals("forbidden") && e.head().isPresent();
      var code = hasOtherOwner ? OTHER_OWNER : TooEarly.codeOf(e);
      return new Failure(row, code, TooEarly.messageOf(e), e.head().orElse(0));
    }

    boolean isEarly() {
      return code.equals("wrong_seq") && row.seq() > head + 1;
    }

    boolean needsReset() {
      return row.isFenced() || code.equals("wrong_seq") || code.equals(OTHER_OWNER) || hasBadData();
    }

    boolean hasBadData() {
      return BAD_DATA.contains(code) && !row.isReset();
    }

    Request reset() {
      var cause = row.isFenced() || row.seq() == 0 ? null : "row " + row.seq() + " met " + message;
      if (row.seq() < 0 && row.seq() > Row.LEFT) cause = "it changed with no event";
      if (row.seq() < 0 && row.data().equals(Sieve.MARK)) cause = "some of its rows were dropped";
      long used = Math.max(Math.max(head, row.numberToPass()), row.generation());
      var refused = hasBadData() && code.equals("too_large") ? DataSize.of(row.data()) : null;
      return new Request(row.topic(), row.withoutData(), hasBadData(), refused, used, cause);
    }
  }
}
