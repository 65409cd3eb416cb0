package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.outbox.Tables.Progress;
import org.jspecify.annotations.Nullable;

/** Finds the boards that a restore took back, when they have no new row to give that away. */
final class Restores {
  private static final System.Logger LOG = System.getLogger(Restores.class.getName());
  private static final int PAGE_BOARDS = 1_000;
  private static final Duration WATCH_EVERY = Duration.ofSeconds(1);
  private static final Duration SCRUB_EVERY = Duration.ofSeconds(5);

  /** An event with this number is refused, and the refusal gives the topic's head. */
  private static final long NEVER_NEXT = 1L << 48;

  private static final Set<String> NEVER_SENT = Set.of("bad_topic", "unknown_home", "forbidden");

  private final Database database;
  private final Publisher publisher;
  private final NewBoards newBoards;

  private volatile @Nullable Progress latest;
  private String scrubbedThrough = "";
  private String searchedIn = "";
  private List<String> maybeLost = List.of();

  Restores(Database database, Publisher publisher, NewBoards newBoards) {
    this.database = database;
    this.publisher = publisher;
    this.newBoards = newBoards;
  }

  /**
   * Resets every board once in each incarnation of the database. Comparing numbers would not do: a
   * page's snapshot may hold edits that were lost before Lantern heard of them.
   */
  Duration watch() throws SQLException {
    var progress = database.transaction(this::resetNextPage);
    latest = progress;
    return progress.resetAfter() == null ? WATCH_EVERY : Duration.ZERO;
  }

  private Progress resetNextPage(Tables tables) throws SQLException {
    var saved = tables.lockProgress().orElse(null);
    String incarnation = tables.incarnation();
    // A backup may be older than the relay's own table.
    var progress = saved != null ? saved : latest;
    if (progress == null) progress = new Progress(incarnation, false, null);
    if (!progress.incarnation().equals(incarnation)) {
      LOG.log(WARNING, "the database has restarted or been restored: resetting every board");
      progress = new Progress(incarnation, true, "");
    }
    if (progress.resetAfter() != null) {
      var page = tables.boardsAfter(progress.resetAfter(), PAGE_BOARDS);
      tables.reset(page.stream().collect(toMap(topic -> topic, _ -> 0L)));
      if (page.isEmpty()) LOG.log(INFO, "every board has its reset");
      progress = new Progress(incarnation, true, page.isEmpty() ? null : page.getLast());
    }
    if (!progress.equals(saved)) tables.save(progress);
    return progress;
  }

  /** Resets the boards that a restore took away altogether. */
  Duration findLost() throws SQLException, IOException {
    var progress = latest;
    if (progress != null && progress.restored() && !progress.incarnation().equals(searchedIn)) {
      maybeLost = newBoards.all();
      searchedIn = progress.incarnation();
    }
    var unanswered = new ArrayList<String>();
    for (var page : maybeLost.stream().gather(Gatherers.windowFixed(PAGE_BOARDS)).toList()) {
      unanswered.addAll(resetIfBehind(database.transaction(tables -> tables.withoutBoard(page))));
    }
    maybeLost = unanswered;
    return WATCH_EVERY;
  }

  /** Goes round all boards for ever, for a restore that only rewrote rows or reverted a machine. */
  Duration scrub() throws SQLException {
    var page = database.transaction(tables -> tables.boardsAfter(scrubbedThrough, PAGE_BOARDS));
    resetIfBehind(page);
    scrubbedThrough = page.size() < PAGE_BOARDS ? "" : page.getLast();
    return SCRUB_EVERY;
  }

  /** Returns the topics whose home gave no answer. */
  private List<String> resetIfBehind(List<String> topics) throws SQLException {
    var probes =
        topics.stream()
            .map(topic -> publisher.publish(Event.of(topic, "null").withSeq(NEVER_NEXT)))
            .toList();
    Map<String, Long> heads = new HashMap<>();
    var unanswered = new ArrayList<String>();
    for (int i = 0; i < topics.size(); i++) {
      try {
        probes.get(i).join();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof PublishException e)) throw failure;
        if (e.head().isPresent()) heads.put(topics.get(i), e.head().getAsLong());
        else if (!NEVER_SENT.contains(e.code())) unanswered.add(topics.get(i));
      }
    }
    database.transaction(
        tables -> {
          // The boards are read after the heads, so an edit in between cannot look like a loss.
          heads.keySet().retainAll(Set.copyOf(tables.behind(heads)));
          tables.reset(heads);
          return heads;
        });
    heads.keySet().forEach(topic -> LOG.log(WARNING, "resetting " + topic + ", which went back"));
    return unanswered;
  }
}
