package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static lantern.outbox.Sql.numberArray;
import static lantern.outbox.Sql.textArray;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import lantern.base.access.Grant;
import lantern.client.Publisher;
import org.jspecify.annotations.Nullable;

/**
 * Makes this outbox the owner of the topics of one home's idle boards. Every row that a relay sends
 * claims its own topic, so one pass is enough. Another is made only in a new generation or epoch,
 * as the home may have lost its owners, and with a token that covers other boards.
 */
final class Claims {
  private static final System.Logger LOG = System.getLogger(Claims.class.getName());
  private static final int STEP_MAX_BOARDS = 1_000;
  private static final Duration PAUSE_PER_CLAIM = Duration.ofMillis(1);

  private static final String NEXT_BOARDS =
      "select left(topic, 256) from boards where topic > ? order by topic limit ?";

  /**
   * Heads are read before boards, so an edit that is on its way cannot look foreign. Pages ignore
   * numbers up to the generation, so those need no reset.
   */
  private static final String BEHIND =
      """
      from unnest(?, ?) given (topic, head)
      where head > ? and head > (select seq from boards where topic = given.topic)""";

  private static final String ASK_FOR_RESETS =
      """
      insert into outbox (topic, seq, data) select topic, %s - head, '{"lantern": "reset"}' %s
      on conflict do nothing returning topic"""
          .formatted(Row.LEFT, BEHIND);

  /** What a pass is made for. */
  private record Pass(long generation, Map<String, String> epochs, Grant grant) {}

  private final String home;
  private final Heartbeat heartbeat;
  private final Database database;
  private final TokenPace.Paced publisher;
  private final Permits permits;
  private final LaneProbes lanes;
  private @Nullable Pass pass;

  /** The last board that the pass has dealt with, or null once it has ended. */
  private @Nullable String after;

  private long uncovered;

  Claims(
      String home, Heartbeat heartbeat, Database database, Publisher publisher, Permits permits) {
    this.home = home;
    this.heartbeat = heartbeat;
    this.database = database;
    this.publisher = permits.pace.of(publisher);
    this.permits = permits;
    this.lanes = new LaneProbes(publisher, permits);
  }

  Duration step() throws SQLException, IOException {
    var beat = heartbeat.lastAnswered();
    if (beat == null) return Heartbeat.LOOK_EVERY;
    var wanted = new Pass(beat.generation(), lanes.epochs(beat), permits.grant());
    if (!wanted.equals(pass)) {
      pass = wanted;
      after = "";
      uncovered = 0;
    }
    return after == null ? Heartbeat.LOOK_EVERY : claimAfter(after, beat);
  }

  private Duration claimAfter(String last, Beat beat) throws SQLException, IOException {
    var topics = database.transaction(sql -> sql.texts(NEXT_BOARDS, last, STEP_MAX_BOARDS));
    var inHome = topics.stream().filter(topic -> topic.startsWith(home + "/")).toList();
    var covered = inHome.stream().filter(permits::coverBoard).toList();
    var heads = Heads.afterClaiming(beat.writer(), covered, publisher);
    heads.requireAll();
    if (!database.transaction(sql -> resetThoseBehind(sql, heads.known(), beat))) {
      return Heartbeat.LOOK_EVERY;
    }
    uncovered += inHome.size() - heads.known().size();
    after = topics.size() < STEP_MAX_BOARDS ? null : topics.getLast();
    if (after == null) logEnd();
    return PAUSE_PER_CLAIM.multipliedBy(covered.size());
  }

  /** False if the database is no longer the one that the heartbeat spoke of. */
  private static boolean resetThoseBehind(Sql sql, Map<String, Long> heads, Beat beat)
      throws SQLException {
    if (!beat.isCurrent(sql)) return false;
    var topics = textArray(heads.entrySet(), Map.Entry::getKey);
    var numbers = numberArray(heads.entrySet(), Map.Entry::getValue);
    // Even an insert of no rows would fire the application's statement triggers.
    if (!sql.holds("exists (select " + BEHIND + ")", topics, numbers, beat.generation()))
      return true;
    for (var topic : sql.texts(ASK_FOR_RESETS, topics, numbers, beat.generation())) {
      LOG.log(WARNING, topic + " has an event or a reset that did not come from this database");
    }
    return true;
  }

  private void logEnd() {
    var claimed = "has claimed the boards of " + home;
    if (uncovered == 0) LOG.log(INFO, claimed);
    else {
      var rest =
          ", but for %d that have another owner, or that its token may not publish and reset";
      LOG.log(WARNING, claimed + rest.formatted(uncovered));
    }
  }
}
