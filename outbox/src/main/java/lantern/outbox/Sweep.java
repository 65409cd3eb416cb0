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
  private static final String BEHIND =
      """
      select topic, head, seq from (
        select *, (select seq from boards where topic = given.topic) from unnest(?, ?) given (topic, head)) both_
      where head > seq and head > ?""";

  /** Another relay may have reset the board since, and a second reset would hide whose that was. */
  private static final String ASK_FOR_RESETS =
      """
      insert into outbox (topic, seq, data)
      select topic, request, '{"lantern": "reset"}' from unnest(?, ?, ?) given (topic, seq, request)
      where (select seq from boards where topic = given.topic for share skip locked) = given.seq
      on conflict do nothing""";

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
    var found =
        sql.query(
            BEHIND,
            row -> Map.entry(row.getString(1), new Gap(row.getLong(3), row.getLong(2))),
            textArray(heads.entrySet(), Map.Entry::getKey),
            numberArray(heads.entrySet(), Map.Entry::getValue),
            generation.getAsLong());
    var behind = found.stream().filter(board -> !board.getValue().givesWay()).toList();
    if (behind.isEmpty()) return;
    var numbers = numberArray(behind, board -> Row.LEFT - board.getValue().toPassInSweep());
    var seqs = numberArray(behind, board -> board.getValue().seq());
    sql.execute(ASK_FOR_RESETS, textArray(behind, Map.Entry::getKey), seqs, numbers);
    for (var board : behind) {
      LOG.log(
          WARNING,
          board.getKey() + " has an event or a reset that did not come from this database");
    }
  }
}
