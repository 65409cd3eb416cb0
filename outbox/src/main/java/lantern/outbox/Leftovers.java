package lantern.outbox;

import java.sql.SQLException;
import java.util.List;

/**
 * The rows that boards left behind when they were moved, or deleted, and that can never be sent
 * because the home is gone too, or the topic is malformed.
 */
final class Leftovers {
  /** While a region is being added, another relay may have a replica that already lists it. */
  private static final String IS_SERVED =
      """
      exists (select from lantern_generations
        where home = ? and stored_at > clock_timestamp() - interval '15 s')""";

  /** A board that leaves its topic marks that with a row at 0 or below. */
  private static final String LEFT_TOPICS =
      """
      select topic from outbox marked where seq <= 0 and %s
        and not exists (select from boards where topic = marked.topic) limit 20000""";

  /** A board may have been made again since. */
  private static final String DELETE =
      """
      delete from outbox where topic = any (?)
        and not exists (select from boards where topic = outbox.topic) returning 1""";

  private Leftovers() {}

  /** No page can follow these topics, so none misses their resets. Returns how many it deleted. */
  static int dropMalformed(Sql sql, List<String> topics) throws SQLException {
    var names = Sql.textArray(topics, topic -> topic);
    return delete(
        sql, sql.texts(LEFT_TOPICS.formatted("left(topic, 256) in (select unnest(?))"), names));
  }

  /**
   * Returns how many it deleted. If the home ever comes back, it starts a generation, which stands
   * for the resets that are dropped here.
   */
  static int drop(Sql sql, String home) throws SQLException {
    Beat.lock(sql, home);
    if (sql.holds(IS_SERVED, home)) return 0;
    var topics = sql.texts(LEFT_TOPICS.formatted("split_part(topic, '/', 1) = ?"), home);
    if (topics.isEmpty()) return 0;
    sql.execute("update lantern_generations set identity = '' where home = ?", home);
    return delete(sql, topics);
  }

  private static int delete(Sql sql, List<String> topics) throws SQLException {
    return topics.isEmpty() ? 0 : sql.texts(DELETE, Sql.textArray(topics, topic -> topic)).size();
  }
}
