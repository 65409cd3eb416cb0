package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import lantern.base.topic.Feed;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Receipt;
import lantern.outbox.Schema.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * Tells one home's pages that the database is being relayed, and which generation of it. A page is
 * live only while these come, so none is sent unless the outbox has just been read, and {@link
 * Schema#prove} passes.
 *
 * <p>Each heartbeat is numbered in the database and then published with that number, so Lantern
 * refuses the next one of a database that has gone back. That, or a new {@link
 * Incarnation#identity}, starts a generation, and pages reload. So may {@link Standbys}. A clean
 * restart does not.
 */
final class Heartbeat {
  static final Duration EVERY = Duration.ofSeconds(5);
  static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private static final System.Logger LOG = System.getLogger(Heartbeat.class.getName());
  private static final int MAX_LISTED_BOARDS = 100;

  /** A database that nobody edits may have been left, which only a new snapshot would show. */
  private static final Duration QUIET_AFTER = Duration.ofSeconds(30);

  /**
   * A generation's number is a fence: its events are numbered above it, and all earlier ones below.
   * A restored database knows none of those, so the number comes from the time, and grows faster
   * than a board can be edited. It stays under Lantern's limit of 2^48 for 139 years.
   */
  private static final long NUMBERS_PER_MILLI = 64;

  private static final Instant NUMBERS_START = Instant.parse("2025-01-01T00:00:00Z");

  /** A minute's numbers, for the edits of a generation that a clock has only just passed again. */
  private static final long EDITS_MARGIN = 60_000 * NUMBERS_PER_MILLI;

  private static final String CLOCK_WENT_BACK =
      "exists (select from lantern_generations where home = ? and written_at > clock_timestamp())";

  /** What Lantern holds on the topics of such boards need not have come from this database. */
  private static final String OLDER_BOARDS =
      """
      exists (select from boards where starts_with(topic, ?)
        and not exists (select from outbox where topic = boards.topic and seq = 1))""";

  final Backlog backlog;
  final AtomicLong generationsStarted = new AtomicLong();

  private final String home;
  private final @Nullable String name;
  private final Permits permits;
  private final Database database;
  private final Publishers publishers;
  private final Standbys standbys;
  private final Pulse pulse;

  /** The last one that Lantern has answered. */
  private volatile @Nullable Beat answered;

  private String lastEntry = "";

  /**
   * @param name the last segment of the topic, or null to keep the one in use
   */
  Heartbeat(
      String home,
      @Nullable String name,
      Permits permits,
      Database database,
      Publishers publishers,
      Standbys standbys,
      Pulse pulse) {
    this.backlog = new Backlog(permits::coverBoard);
    this.permits = permits;
    this.home = home;
    this.name = name;
    this.database = database;
    this.publishers = publishers;
    this.standbys = standbys;
    this.pulse = pulse;
  }

  /** Empty until Lantern has judged this incarnation. No row may be published before that. */
  Optional<Beat> current(Sql sql) throws SQLException {
    var beat = answered;
    return beat != null && beat.isCurrent(sql) ? Optional.of(beat) : Optional.empty();
  }

  @Nullable Beat lastAnswered() {
    return answered;
  }

  /** The generation of the last heartbeat that Lantern answered. */
  long lastGeneration() {
    var beat = answered;
    return beat == null ? 0 : beat.generation();
  }

  Duration beat() throws SQLException, IOException {
    if (!backlog.isCurrent()) {
      if (answered == null) return OutboxPoller.POLL_EVERY;
      throw new IOException("the outbox has not been read lately");
    }
    var beat = database.transaction(this::writeIfDue);
    if (!enterInLedger(beat)) return Duration.ZERO;
    if (beat.key() == null) {
      answered = beat;
      return LOOK_EVERY;
    }
    try {
      var event = new Event(beat.topic(), data(beat), beat.key(), beat.seq());
      var receipt = publishers.heartbeats().publish(event).join();
      announce(beat);
      database.change(sql -> stored(sql, beat, receipt));
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof PublishException e)) throw failure;
      if (e.head().isEmpty()) throw new IOException(e.getMessage(), e);
      database.change(sql -> refused(sql, beat, e.head().getAsLong()));
    }
    return Duration.ZERO;
  }

  /**
   * Comes before any use of a generation. One that is below an earlier one, which a restored
   * database does not know of, is replaced instead.
   */
  private boolean enterInLedger(Beat beat) throws SQLException, IOException {
    var ledger = new Ledger(beat.topic(), permits.pace.of(publishers.heartbeats()));
    var entry = ledger.topicOf(beat.generation());
    if (beat.generation() == 0 || entry.equals(lastEntry) || !permits.cover(entry)) return true;
    var highest = ledger.highestAbove(beat.generation());
    if (highest.isEmpty()) {
      ledger.add(beat.generation());
      lastEntry = entry;
      return true;
    }
    // If this one was used too, the database has gone back, which says nothing of the clock.
    long used = highest.getAsLong() + (ledger.has(beat.generation()) ? 0 : EDITS_MARGIN);
    var passed = new Beat(beat.topic(), used, beat.incarnation(), beat.seq());
    database.change(
        sql -> {
          if (isLatest(sql, beat))
            startGeneration(sql, passed, beat.seq(), "Lantern knows of a later one");
        });
    return false;
  }

  /**
   * Tells the pages of a name that has fallen silent how young this one is. Nothing waits for it:
   * the next says the same, and a token need not cover its topic.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void announce(Beat beat) {
    var topic = home + "/_outbox/~names";
    if (!permits.cover(topic)) return;
    // A name that was used before goes on from its old numbers, but in a new generation.
    var age = ageOf(beat.generation());
    long beats = age.isNegative() ? beat.seq() : Math.min(beat.seq(), age.dividedBy(EVERY) + 1);
    var data = "{\"topic\":\"%s\",\"beat\":%s}".formatted(beat.topic(), beats);
    publishers.doubtfulRows().publish(new Event(topic, data, beat.key(), null));
  }

  private static Duration ageOf(long generation) {
    return Duration.between(
        NUMBERS_START.plusMillis(generation / NUMBERS_PER_MILLI), Instant.now());
  }

  private Beat writeIfDue(Sql sql) throws SQLException {
    var saved = Beat.lock(sql, home);
    var now = Schema.prove(sql, name);
    if (saved.isEmpty()) {
      var own = sql.texts("select current_database()").getFirst().replaceAll("[^\\w.-]", "_");
      var first = new Beat(topicOr(home + "/_outbox/" + own), 0, now, 1);
      if (!sql.holds(OLDER_BOARDS, home + "/")) return first.save(sql);
      return startGeneration(sql, first, 1, "its boards are older than the outbox");
    }
    var last = saved.get().beat();
    long ageMillis = saved.get().ageMillis();
    long nextSeq = last.key() == null ? last.seq() + 1 : last.seq();
    if (!last.topic().equals(topicOr(last.topic()))) {
      return startGeneration(sql, last, 1, "it has a new --name");
    }
    if (!last.incarnation().identity().equals(now.identity())) {
      var cause = "it has crashed, failed over or been restored, or its tables changed unseen";
      return startGeneration(sql, last, nextSeq, cause);
    }
    if (last.key() != null) return last; // It may be stored, so it keeps its key.
    if (standbys.outdate(ageOf(last.generation()))) {
      var cause = "a standby has left and edits have stopped. If it was promoted, move the relays";
      return startGeneration(sql, last, nextSeq, cause);
    }
    if (!last.incarnation().equals(now) || ageMillis > 2 * EVERY.toMillis()) {
      return new Beat(last.topic(), last.generation(), now, nextSeq).save(sql);
    }
    return ageMillis < EVERY.toMillis() ? last : last.next().save(sql);
  }

  /** A home that goes back only a little may lose boards' events, and no heartbeat. */
  private void stored(Sql sql, Beat beat, Receipt receipt) throws SQLException {
    if (isLatest(sql, beat) && !beat.markStored(sql, LaneProbes.epochOf(receipt)))
      startGeneration(sql, beat, beat.seq() + 1, "that home has a new epoch");
  }

  private void refused(Sql sql, Beat beat, long head) throws SQLException {
    var cause =
        "%s is at %d, not %d. One of the two lost history, or another database uses this --name";
    if (isLatest(sql, beat))
      startGeneration(sql, beat, head + 1, cause.formatted(beat.topic(), head, beat.seq() - 1));
  }

  /** If it is not, another relay has dealt with it. */
  private boolean isLatest(Sql sql, Beat beat) throws SQLException {
    return Beat.lock(sql, home).filter(saved -> saved.beat().equals(beat)).isPresent();
  }

  private Beat startGeneration(Sql sql, Beat last, long seq, String cause) throws SQLException {
    var now = Instant.now();
    if (sql.holds("abs(extract(epoch from clock_timestamp()) - ?) > 60", now.getEpochSecond())) {
      throw new SQLException("the relay's clock is over a minute from the database's");
    }
    long generation = Duration.between(NUMBERS_START, now).toMillis() * NUMBERS_PER_MILLI;
    // Nothing but the clock says how far a lost history's numbers went, so it must catch up.
    long used = last.generation() + (sql.holds(CLOCK_WENT_BACK, home) ? EDITS_MARGIN : 0);
    if (generation <= used) {
      throw new SQLException(
          "the clock has gone back, so the next generation must wait until "
              + NUMBERS_START.plusMillis(used / NUMBERS_PER_MILLI));
    }
    LOG.log(WARNING, "the database has a new generation in " + home + ", as " + cause);
    generationsStarted.incrementAndGet();
    return new Beat(topicOr(last.topic()), generation, Schema.incarnation(sql), seq).save(sql);
  }

  private String topicOr(String unnamed) {
    return name == null ? unnamed : home + "/_outbox/" + name;
  }

  /** Every viewer reads this, so it names late boards only by their hashes. */
  private String data(Beat beat) throws SQLException {
    boolean isSilent = database.transaction(pulse::isSilent);
    var late =
        isSilent || database.mayHaveMoved()
            ? Backlog.Late.UNKNOWN
            : backlog.late(EVERY, MAX_LISTED_BOARDS);
    var longest = late.longest();
    var topics = late.topics();
    return "{\"generation\":%s,\"run\":\"%s\",\"lag_ms\":%s%s%s}"
        .formatted(
            beat.generation(),
            beat.run(),
            longest == null ? "null" : Long.toString(longest.toMillis()),
            topics == null ? "" : ",\"late\":" + hashesOf(topics),
            standbys.sinceLastEdit().compareTo(QUIET_AFTER) >= 0 ? ",\"quiet\":true" : "");
  }

  /** A feed is late if any of its boards is. */
  private static List<Integer> hashesOf(List<String> boards) {
    var names = new LinkedHashSet<>(boards);
    for (var board : boards) {
      var segments = board.split("/", 3);
      names.add(new Feed(segments[0]).name());
      if (segments.length == 3) names.add(new Feed(segments[0] + "/" + segments[1]).name());
    }
    return names.stream().map(String::hashCode).toList();
  }
}
