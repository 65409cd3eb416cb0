package lantern.edge.port.records;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.SessionReport;
import org.jspecify.annotations.Nullable;

/**
 * Which connections are wanted: a user's, a topic's, or those of both. Null stands for any.
 *
 * @param limit of open ones, and again of ended ones
 */
public record ConnectionQuery(@Nullable String user, @Nullable Topic topic, int limit) {
  /**
   * Some connections, and how many there were before the limit.
   *
   * @param forgottenNanos more may have ended by then, whose records were dropped for room
   */
  public record Matches(
      List<ConnectionRecord> open,
      int openCount,
      List<ConnectionRecord> ended,
      int endedCount,
      OptionalLong forgottenNanos) {
    public Matches forgetting(OptionalLong untilNanos) {
      var latest = LongStream.concat(forgottenNanos.stream(), untilNanos.stream()).max();
      return new Matches(open, openCount, ended, endedCount, latest);
    }
  }

  public boolean wantsUser(@Nullable String name) {
    return user == null || user.equals(name);
  }

  /**
   * Takes a report on this query's topic alone. One that was refused the topic, or left it, counts.
   */
  public boolean wants(SessionReport session) {
    if (topic == null || !session.places().isEmpty()) return true;
    for (var notice : session.notices()) {
      if (topic.name().equals(notice.topic())) return true;
      if (notice instanceof SessionReport.Left left && Feed.carries(left.place().topic(), topic))
        return true;
    }
    return false;
  }

  /** The open ones that may be furthest behind, and the ones that ended last. */
  public Matches select(List<ConnectionRecord> records) {
    var open = records.stream().filter(it -> it.ending() == null).toList();
    var ended = records.stream().filter(it -> it.ending() != null).toList();
    return new Matches(
        greatest(open, ConnectionRecord::rankBehind),
        open.size(),
        greatest(ended, ConnectionRecord::atNanos),
        ended.size(),
        OptionalLong.empty());
  }

  public Matches merge(Matches one, Matches other) {
    var best =
        select(
            Stream.of(one.open, one.ended, other.open, other.ended).flatMap(List::stream).toList());
    return new Matches(
            best.open,
            one.openCount + other.openCount,
            best.ended,
            one.endedCount + other.endedCount,
            one.forgottenNanos)
        .forgetting(other.forgottenNanos);
  }

  private List<ConnectionRecord> greatest(
      List<ConnectionRecord> records, ToLongFunction<ConnectionRecord> measure) {
    return records.stream()
        .sorted(Comparator.comparingLong(measure).reversed())
        .limit(limit)
        .toList();
  }
}
