package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.outbox.Generations.Beat;
import lantern.outbox.Generations.Saved;
import lantern.outbox.Schema.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * Tells one home's pages that the database is being relayed, and which generation of it.
 *
 * <p>Each heartbeat is numbered in the database and then published with that number, so Lantern
 * refuses the next one of a database that has gone back. That, or a new {@link
 * Incarnation#identity}, starts a generation, and pages reload. A clean restart does neither.
 */
final class Heartbeat {
  static final Duration EVERY = Duration.ofSeconds(5);

  private static final System.Logger LOG = System.getLogger(Heartbeat.class.getName());
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final int MAX_LISTED_BOARDS = 100;

  /**
   * A generation's number is a fence: its events are numbered above it, and all earlier ones below.
   * A restored database knows none of those, so the number comes from the time, and grows faster
   * than a board can be edited. It stays under Lantern's limit of 2^48 for 139 years.
   */
  private static final long NUMBERS_PER_MILLI = 64;

  private static final Instant NUMBERS_START = Instant.parse("2025-01-01T00:00:00Z");

  private final String home;
  private final @Nullable String name;
  private final Database database;
  private final Publisher publisher;
  private final Backlog backlog;
  private final AtomicLong generations = new AtomicLong();

  /** The last one that Lantern has answered. */
  private volatile @Nullable Beat answered;

  /**
   * @param name the last segment of the topic, or null to keep the one in use
   */
  Heartbeat(
      String home, @Nullable String name, Database database, Publisher publisher, Backlog backlog) {
    this.home = home;
    this.name = name;
    this.database = database;
    this.publisher = publisher;
    this.backlog = backlog;
  }

  /** Empty until Lantern has judged this incarnation. No row may be published before that. */
  OptionalLong generation(Sql sql) throws SQLException {
    var beat = answered;
    return beat != null && Generations.isCurrent(sql, home, beat)
        ? OptionalLong.of(beat.generation())
        : OptionalLong.empty();
  }

  long generationsStarted() {
    return generations.get();
  }

  Duration beat() throws SQLException, IOException {
    if (!backlog.isScanned()) return Relay.POLL_EVERY;
    var beat = database.transaction(this::writeIfDue);
    if (beat.key() == null) {
      answered = beat;
      return LOOK_EVERY;
    }
    try {
      publisher.publish(new Event(beat.topic(), data(beat), beat.key(), beat.seq())).join();
      database.change(sql -> Generations.stored(sql, beat));
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof PublishException e)) throw failure;
      if (e.head().isEmpty()) {
        // A token that covers only the boards must not stop their rows.
        if (e.code().equals("forbidden")) answered = beat;
        throw new IOException(e.getMessage(), e);
      }
      database.change(sql -> refused(sql, beat, e.head().getAsLong()));
    }
    return Duration.ZERO;
  }

  private Beat writeIfDue(Sql sql) throws SQLException {
    Optional<Saved> saved = Generations.lock(sql, home);
    var now = Schema.incarnation(sql);
    if (saved.isEmpty()) {
      var topic = topic(name != null ? name : Generations.defaultName(sql));
      return Generations.save(sql, home, Beat.fresh(topic, 0, now, 1));
    }
    var last = saved.get().beat();
    long nextSeq = last.key() == null ? last.seq() + 1 : last.seq();
    if (!last.incarnation().identity().equals(now.identity())) {
      return startGeneration(sql, last, nextSeq, "it has crashed, failed over or been restored");
    }
    if (name != null && !last.topic().equals(topic(name))) {
      return startGeneration(sql, last, 1, "it has a new --name");
    }
    long ageMillis = saved.get().ageMillis();
    boolean restarted = !last.incarnation().equals(now);
    if (last.key() != null) {
      // It may be stored, so it keeps its key, unless this relay is not allowed to send any.
      boolean forbidden = last.equals(answered);
      if (!restarted || !forbidden) return last;
    }
    if (restarted || ageMillis > 2 * EVERY.toMillis()) {
      return Generations.save(sql, home, Beat.fresh(last.topic(), last.generation(), now, nextSeq));
    }
    return ageMillis < EVERY.toMillis() ? last : Generations.save(sql, home, last.next());
  }

  private void refused(Sql sql, Beat beat, long head) throws SQLException {
    // Otherwise another relay has dealt with it.
    if (Generations.lock(sql, home).filter(saved -> saved.beat().equals(beat)).isEmpty()) return;
    var cause =
        "%s is at %d, not %d. One of the two lost history, or another database uses this --name";
    startGeneration(sql, beat, head + 1, cause.formatted(beat.topic(), head, beat.seq() - 1));
  }

  private Beat startGeneration(Sql sql, Beat last, long seq, String cause) throws SQLException {
    long byClock = Duration.between(NUMBERS_START, Instant.now()).toMillis() * NUMBERS_PER_MILLI;
    long generation = Math.max(last.generation() + 1, byClock);
    var topic = name != null ? topic(name) : last.topic();
    LOG.log(WARNING, "the database has a new generation in " + home + ", as " + cause);
    generations.incrementAndGet();
    return Generations.save(sql, home, Beat.fresh(topic, generation, Schema.incarnation(sql), seq));
  }

  private String topic(String lastSegment) {
    return home + "/_outbox/" + lastSegment;
  }

  /** Every viewer reads this, so it names late boards only by their hashes. */
  private String data(Beat beat) {
    // Rows that are there when a relay starts, or after a pause, may have waited for any time.
    boolean knowsAges = answered instanceof Beat last && last.run().equals(beat.run());
    var late = backlog.waitingOver(knowsAges ? EVERY : Duration.ZERO, MAX_LISTED_BOARDS + 1);
    var lag =
        late.isEmpty() ? "0" : knowsAges ? Long.toString(backlog.oldest().toMillis()) : "null";
    var hashes = late.stream().map(String::hashCode).toList();
    return "{\"generation\":%s,\"run\":\"%s\",\"lag_ms\":%s%s}"
        .formatted(
            beat.generation(),
            beat.run(),
            lag,
            late.size() > MAX_LISTED_BOARDS ? "" : ",\"late\":" + hashes);
  }
}
