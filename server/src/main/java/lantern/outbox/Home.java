package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import lantern.client.PublishException;
import lantern.client.Publisher;

/**
 * Publishes one home's rows on a thread of its own, so that a home that is down delays no other.
 */
final class Home {
  private static final System.Logger LOG = System.getLogger(Home.class.getName());
  private static final int ROUND_MAX_TOPICS = 1_000;

  /** The rest wait in the database, and are offered again. */
  private static final int MAX_TOPICS = 100_000;

  /** A refusal splits the request that it is in, so a refused topic sits out for a while. */
  private static final Duration REFUSED_FOR = Duration.ofSeconds(5);

  private static final Set<String> BAD_DATA = Set.of("too_large", "bad_request");

  private final Database database;
  private final Publisher publisher;
  private final NewBoards newBoards;

  // Guarded by this.
  private final SequencedSet<String> waiting = new LinkedHashSet<>();
  private final Set<String> refused = new HashSet<>();
  private long firstRefusedNanos;
  private boolean working;

  Home(Database database, Publisher publisher, NewBoards newBoards) {
    this.database = database;
    this.publisher = publisher;
    this.newBoards = newBoards;
  }

  /** Says that the topic has rows. */
  synchronized void offer(String topic) {
    if (System.nanoTime() - firstRefusedNanos > REFUSED_FOR.toNanos()) refused.clear();
    if (waiting.size() < MAX_TOPICS && !refused.contains(topic)) waiting.add(topic);
  }

  synchronized void wake() {
    if (working || waiting.isEmpty()) return;
    working = true;
    Loop.start(
        () -> {
          var topics = take();
          if (topics.isEmpty()) return Loop.DONE;
          relay(topics);
          return Duration.ZERO;
        });
  }

  synchronized boolean isIdle() {
    return !working;
  }

  private synchronized List<String> take() {
    var topics = new ArrayList<String>();
    while (topics.size() < ROUND_MAX_TOPICS && !waiting.isEmpty())
      topics.add(waiting.removeFirst());
    working = !topics.isEmpty();
    return topics;
  }

  private synchronized void refuse(String topic) {
    if (refused.isEmpty()) firstRefusedNanos = System.nanoTime();
    if (refused.size() < MAX_TOPICS) refused.add(topic);
    waiting.remove(topic);
  }

  private void relay(List<String> topics) throws SQLException, IOException {
    var rows = database.transaction(tables -> tables.oldest(topics));
    if (rows.isEmpty()) return;
    newBoards.add(rows.stream().filter(row -> row.seq() == 1).map(Row::topic).toList());
    var receipts = rows.stream().map(row -> row.publish(publisher)).toList();
    var stored = new ArrayList<Row>();
    var failures = new HashMap<String, Failure>();
    for (int i = 0; i < rows.size(); i++) {
      var row = rows.get(i);
      try {
        receipts.get(i).join();
        stored.add(row);
      } catch (CompletionException e) {
        failures.putIfAbsent(row.topic(), Failure.of(row, e));
      }
    }
    database.transaction(tables -> tables.delete(stored));
    if (!failures.isEmpty()) mend(failures);
  }

  private void mend(Map<String, Failure> failures) throws SQLException {
    var stuck = new ArrayList<Row>();
    var causes = new HashMap<String, String>();
    for (var failure : failures.values()) {
      if (failure.needsReset()) {
        stuck.add(failure.row());
      } else {
        refuse(failure.row().topic());
        causes.putIfAbsent(failure.code(), failure.message());
      }
    }
    causes.values().forEach(cause -> LOG.log(WARNING, "rows wait: " + cause));
    var heads = new HashMap<String, Long>();
    database.transaction(
        tables -> {
          // A row that has gone was sent or replaced by another relay, and needs nothing more.
          for (var topic : tables.delete(stuck)) {
            heads.put(topic, requireNonNull(failures.get(topic)).head());
          }
          tables.reset(heads);
          return heads;
        });
    for (var failure : failures.values()) {
      if (!heads.containsKey(failure.row().topic())) continue;
      LOG.log(WARNING, "a reset replaces row " + failure.row().seq() + ": " + failure.message());
    }
  }

  /** A topic's first row that was not stored. */
  private record Failure(Row row, String code, String message, long head) {
    static Failure of(Row row, CompletionException failure) {
      return failure.getCause() instanceof PublishException e
          ? new Failure(row, e.code(), String.valueOf(e.getMessage()), e.head().orElse(0))
          : new Failure(row, "too_large", row.topic() + ": its data is too large or too deep", 0);
    }

    boolean needsReset() {
      return code.equals("wrong_seq") || (BAD_DATA.contains(code) && !row.isReset());
    }
  }
}
