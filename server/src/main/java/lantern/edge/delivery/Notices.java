package lantern.edge.delivery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/**
 * The last few things that may explain what a session's user has missed: refusals, resets,
 * subscriptions that ended, and changes of status. Most sessions have none. Past the budget, the
 * session whose last one is oldest loses its own.
 */
final class Notices {
  private static final int MAX_EACH = 16;
  private static final int SESSION_BYTES = 128;

  private final SequencedMap<Session, List<SessionReport.Notice>> bySession = new LinkedHashMap<>();
  private final long maxBytes;
  private long bytes;

  Notices(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Takes any frame that a session is sent. */
  void see(Session session, Frame frame, long nowNanos) {
    if (isNotable(session, frame)) add(session, new SessionReport.Told(frame, nowNanos));
  }

  void add(Session session, SessionReport.Notice notice) {
    var own = new ArrayList<>(of(session));
    forget(session);
    // A client that keeps asking in vain would otherwise push out all else.
    if (notice instanceof SessionReport.Told(Frame.Failure failure, _)) {
      own.removeIf(it -> it instanceof SessionReport.Told told && told.frame().equals(failure));
    }
    if (own.size() == MAX_EACH) own.removeFirst();
    own.add(notice);
    bySession.put(session, own);
    bytes += heapBytes(own);
    while (bytes > maxBytes) forget(bySession.firstEntry().getKey());
  }

  /** The oldest first. The list never changes. */
  List<SessionReport.Notice> of(Session session) {
    return bySession.isEmpty() ? List.of() : bySession.getOrDefault(session, List.of());
  }

  void forget(Session session) {
    var own = bySession.isEmpty() ? null : bySession.remove(session);
    if (own != null) bytes -= heapBytes(own);
  }

  private boolean isNotable(Session session, Frame frame) {
    if (frame instanceof Frame.Status status)
      return status.state() != lastState(session, status.home());
    if (frame instanceof Frame.Failure it) return it.topic() == null || isShort(it.topic());
    return frame instanceof Frame.Reset;
  }

  private Frame.State lastState(Session session, Region home) {
    for (var notice : of(session).reversed()) {
      if (notice instanceof SessionReport.Told(Frame.Status it, _) && it.home().equals(home))
        return it.state();
    }
    return Frame.State.LIVE;
  }

  private static boolean isShort(String topic) {
    return topic.length() <= 2 * Topic.MAX_BYTES;
  }

  private static long heapBytes(List<SessionReport.Notice> notices) {
    long sum = SESSION_BYTES;
    for (var notice : notices) sum += notice.heapBytes();
    return sum;
  }
}
