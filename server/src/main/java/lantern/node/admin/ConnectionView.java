package lantern.node.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.config.Notation;
import lantern.base.topic.Cursor;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.SessionReport;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Timestamps;
import lantern.edge.port.records.ConnectionRecord;
import lantern.edge.port.records.Ending;
import org.jspecify.annotations.Nullable;

/**
 * One connection, as {@code /v1/connections} shows it. Times are by its process's wall clock.
 *
 * @param process a replica's ID, or a gateway's admin address
 * @param ageMs until it ended, if it has
 * @param stalled the client had not read what it was last sent
 * @param topicCount includes those that {@code topics} leaves out
 * @param lacksEarlierTopics it left more than {@code earlierTopics} has. Null from release 0.8.0
 */
public record ConnectionView(
    String process,
    String region,
    @Nullable String user,
    @Nullable String address,
    @Nullable String forwardedFor,
    String transport,
    String openedAt,
    long ageMs,
    @Nullable String endedAt,
    @Nullable String reason,
    @Nullable String message,
    boolean stalled,
    int topicCount,
    List<Followed> topics,
    List<Followed> earlierTopics,
    @Nullable Boolean lacksEarlierTopics,
    List<Notice> notices) {
  /**
   * It was sent the events after {@code from}, through {@code cursor}. A watch is sent only some.
   *
   * @param roster it joined the topic's roster, so the cursors count rosters and not events
   * @param behind events that it had not been sent. Null if its process was not {@code live}, or a
   *     reset may lie among those numbers
   * @param leftAt when it ended or was reset, if that was before the connection ended
   */
  public record Followed(
      String topic,
      boolean watch,
      boolean roster,
      String askedAt,
      @Nullable String leftAt,
      String from,
      String cursor,
      @Nullable Long behind,
      @Nullable Long lagMs) {}

  /**
   * An error, a reset or a change of status that it was sent.
   *
   * @param code the frame's {@code error}, {@code reason} or {@code state}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Notice(
      String time,
      String type,
      String code,
      @Nullable String topic,
      @Nullable String home,
      @Nullable String cursor,
      @Nullable String message) {}

  /** One reading of both clocks, which turns a monotonic time into one for people. */
  record Now(long epochMillis, long nanos) {
    String timeOf(long thenNanos) {
      return Timestamps.format(epochMillis - NANOSECONDS.toMillis(nanos - thenNanos));
    }
  }

  static ConnectionView of(ConnectionRecord it, String process, Region region, Now now) {
    var session = it.session();
    var earlier = new ArrayList<Followed>();
    var notices = new ArrayList<Notice>();
    for (var notice : session.notices()) {
      switch (notice) {
        case SessionReport.Left(var place, long atNanos) ->
            earlier.add(followed(place, now.timeOf(atNanos), now));
        case SessionReport.Told(Frame frame, long atNanos) ->
            notices.add(notice(frame, now.timeOf(atNanos)));
      }
    }
    var ending = Optional.ofNullable(it.ending());
    return new ConnectionView(
        process,
        region.name(),
        it.user(),
        it.address() instanceof InetSocketAddress address ? Notation.hostAndPort(address) : null,
        it.forwardedFor(),
        it.isWebSocket() ? "websocket" : "event_stream",
        now.timeOf(it.openedNanos()),
        NANOSECONDS.toMillis(it.atNanos() - it.openedNanos()),
        ending.isEmpty() ? null : now.timeOf(it.atNanos()),
        ending.map(why -> JsonWriter.wireName(why.cause())).orElse(null),
        ending.map(Ending::message).orElse(null),
        session.isStalled(),
        session.topicCount(),
        session.places().stream()
            .map(place -> followed(place, null, now))
            .sorted(Comparator.comparing(Followed::topic))
            .toList(),
        earlier,
        session.lacksEarlierTopics(),
        notices);
  }

  /** Unknown ranks above any count. */
  long rankBehind() {
    long events = 0;
    for (var topic : topics) {
      if (topic.behind() == null) return Long.MAX_VALUE;
      events += topic.behind();
    }
    return events;
  }

  private static Followed followed(SessionReport.Place it, @Nullable String leftAt, Now now) {
    return new Followed(
        it.topic().name(),
        it.isWatch(),
        it.isRoster(),
        now.timeOf(it.askedNanos()),
        leftAt,
        new Cursor(it.epoch(), it.fromSeq()).renamedFor(it.topic()).toString(),
        new Cursor(it.epoch(), it.seq()).renamedFor(it.topic()).toString(),
        it.behind() == SessionReport.Place.UNKNOWN_BEHIND ? null : it.behind(),
        it.lagNanos() == SessionReport.Place.UNKNOWN_LAG
            ? null
            : NANOSECONDS.toMillis(it.lagNanos()));
  }

  private static Notice notice(Frame frame, String time) {
    return switch (frame) {
      case Frame.Failure it ->
          new Notice(
              time, "error", JsonWriter.wireName(it.code()), it.topic(), null, null, it.message());
      case Frame.Reset it -> {
        String cursor = it.at().renamedFor(it.topic()).toString();
        yield new Notice(
            time, "reset", JsonWriter.wireName(it.reason()), it.topic().name(), null, cursor, null);
      }
      case Frame.Status it ->
          new Notice(
              time, "status", JsonWriter.wireName(it.state()), null, it.home().name(), null, null);
      default -> throw new IllegalArgumentException("no other frame is noted");
    };
  }
}
