package lantern.outbox;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletionException;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.outbox.Resets.Request;

/**
 * Goes round all boards for ever, to find one whose own row was taken back by an {@code update}.
 * That leaves no trace in the rest of the database, so it starts no generation.
 */
final class Scrub {
  private static final int PAGE_BOARDS = 1_000;
  private static final Duration EVERY = Duration.ofSeconds(5);

  /** An event with this number is refused, and the refusal gives the topic's head. */
  private static final long NEVER_NEXT = 1L << 48;

  private final Database database;
  private final Publisher prober;
  private final Resets resets;
  private String through = "";

  /**
   * @param prober of its own, since a refusal aborts the events that are queued behind it
   */
  Scrub(Database database, Publisher prober, Resets resets) {
    this.database = database;
    this.prober = prober;
    this.resets = resets;
  }

  Duration nextPage() throws SQLException {
    var query = "select topic from boards where topic > ? order by topic limit ?";
    var page = database.transaction(sql -> sql.texts(query, through, PAGE_BOARDS));
    var probes =
        page.stream()
            .map(topic -> prober.publish(Event.of(topic, "null").withSeq(NEVER_NEXT)))
            .toList();
    var heads = new ArrayList<Request>();
    for (int i = 0; i < page.size(); i++) {
      try {
        probes.get(i).join();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof PublishException e)) throw failure;
        if (e.head().isPresent()) heads.add(Request.ifBehind(page.get(i), e.head().getAsLong()));
      }
    }
    // The boards are read after the heads, so an edit in between cannot look like a loss.
    var behind = database.transaction(sql -> Resets.behind(sql, heads));
    Resets.among(heads, Set.copyOf(behind)).forEach(resets::request);
    through = page.size() < PAGE_BOARDS ? "" : page.getLast();
    return EVERY;
  }
}
