package lantern.outbox;

import static java.lang.System.Logger.Level.WARNING;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import lantern.client.Publisher;

/**
 * Goes round one home's boards, and resets each whose topic has a number that the board has not
 * reached: an event or a reset that did not come from this database.
 */
final class Sweep {
  private static final System.Logger LOG = System.getLogger(Sweep.class.getName());
  private static final int STEP_MAX_BOARDS = 1_000;
  private static final Duration STEP_EVERY = Duration.ofSeconds(1);

  private static final String NEXT_BOARDS =
      "select left(topic, 256) from boards where topic > ? order by topic limit ?";

  /** Heads are read before boards, so an edit that is on its way cannot look foreign. */
  private static final String ASK_FOR_RESETS =
      """
      insert into outbox (topic, seq, data)
      select topic, ? - head, '{"lantern": "reset"}' from unnest(?, ?) given (topic, head)
      where head > (select greatest(seq, ?) from boards where topic = given.topic)
      on conflict do nothing returning topic""";

  private final Heartbeat heartbeat;
  private final Database database;
  private final Publisher publisher;
  private final Predicate<String> isOwn;
  private String after = "";

  /**
   * @param isOwn whether a topic is of this home, and the relay may publish to it
   */
  Sweep(Heartbeat heartbeat, Database database, Publisher publisher, Predicate<String> isOwn) {
    this.heartbeat = heartbeat;
    this.database = database;
    this.publisher = publisher;
    this.isOwn = isOwn;
  }

  Duration step() throws SQLException {
    var topics = database.transaction(sql -> sql.texts(NEXT_BOARDS, after, STEP_MAX_BOARDS));
    // A board that has rows waiting is about to meet its head anyway.
    var idle = topics.stream().filter(isOwn).filter(topic -> !heartbeat.backlog.has(topic));
    var heads =
        Heads.of(idle.toList(), publisher).known(); // The rest wait for the next time round.
    boolean isLast = topics.size() < STEP_MAX_BOARDS;
    after = isLast ? "" : topics.getLast();
    if (!heads.isEmpty()) database.change(sql -> resetThoseBehind(sql, heads));
    return isLast ? Heartbeat.EVERY : STEP_EVERY;
  }

  /** Pages ignore numbers up to the generation, so those need no reset. */
  private void resetThoseBehind(Sql sql, Map<String, Long> heads) throws SQLException {
    var generation = heartbeat.generation(sql);
    if (generation.isEmpty()) return;
    var topics = textArray(heads.entrySet(), Map.Entry::getKey);
    var numbers = numberArray(heads.entrySet(), Map.Entry::getValue);
    for (var topic : sql.texts(ASK_FOR_RESETS, Row.LEFT, topics, numbers, generation.getAsLong())) {
      LOG.log(WARNING, topic + " has an event or a reset that did not come from this database");
    }
  }
}
