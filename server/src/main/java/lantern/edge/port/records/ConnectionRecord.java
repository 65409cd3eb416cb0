package lantern.edge.port.records;

import io.netty.handler.codec.http.HttpRequest;
import java.net.SocketAddress;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.SessionReport;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's connection at one moment.
 *
 * @param user null with auth off, or before it has shown a good token
 * @param forwardedFor the end of its {@code X-Forwarded-For}, which only a proxy makes true
 * @param atNanos that moment. For one that has ended, it is the end
 */
public record ConnectionRecord(
    @Nullable String user,
    @Nullable SocketAddress address,
    @Nullable String forwardedFor,
    boolean isWebSocket,
    long openedNanos,
    long atNanos,
    SessionReport session,
    @Nullable Ending ending) {
  private static final int MAX_FORWARDED_LENGTH = 64;

  /** Each proxy adds to the end, so a client cannot push its own address out. */
  public static @Nullable String forwardedFor(HttpRequest request) {
    if (!request.headers().contains("x-forwarded-for")) return null;
    String all = String.join(", ", request.headers().getAll("x-forwarded-for"));
    return all.substring(Math.max(0, all.length() - MAX_FORWARDED_LENGTH));
  }

  /** How many events of the topics shown it has yet to be sent. Unknown ranks above any count. */
  long rankBehind() {
    long events = 0;
    for (var place : session.places()) {
      if (place.behind() == SessionReport.Place.UNKNOWN_BEHIND) return Long.MAX_VALUE;
      events += place.behind();
    }
    return events;
  }

  long heapBytes() {
    int letters =
        (user == null ? 0 : user.length()) + (ending == null ? 0 : ending.message().length());
    return 384 + 2L * letters + session.heapBytes();
  }

  /** Without its other topics. */
  ConnectionRecord on(Topic topic) {
    var places = session.places().stream().filter(it -> Feed.carries(it.topic(), topic)).toList();
    var narrow =
        new SessionReport(
            session.isStalled(),
            session.topicCount(),
            places,
            session.notices(),
            session.lacksEarlierTopics());
    return new ConnectionRecord(
        user, address, forwardedFor, isWebSocket, openedNanos, atNanos, narrow, ending);
  }
}
