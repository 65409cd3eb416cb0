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

  /** One session's, the oldest first. */
  private static final class Own {
    final List<SessionReport.Notice> notices = new ArrayList<>(4);
    long bytes = SESSION_BYTES;
  }

  private final SequencedMap<Session, Own> bySession = new LinkedHashMap<>();
  private final long maxBytes;
  private long bytes;

  Notices(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Takes any frame that a session is sent, but for a status that only repeats the last. */
  void see(Session session, Frame frame, long nowNanos) {
    if (isNotable(session, frame)) add(session, new SessionReport.Told(frame, nowNanos));
  }

  void add(Session session, SessionReport.Notice notice) {
    Own own = bySession.get(session);
    if (own == null) own = new Own();
    else bytes -= own.bytes;
    // A client that keeps asking in vain would otherwise push out all else.
    if (notice instanceof SessionReport.Told(Frame.Failure failure, _)) removeSame(failure, own);
    if (own.notices.size() == MAX_EACH) {
      noteDropped(session, own.notices.getFirst());
      own.bytes -= own.notices.removeFirst().heapBytes();
    }
    own.notices.add(notice);
    own.bytes += notice.heapBytes();
    bySession.putLast(session, own);
    bytes += own.bytes;
    while (bytes > maxBytes) forget(bySession.firstEntry().getKey());
  }

  /** The oldest first. The list never changes. */
  List<SessionReport.Notice> of(Session session) {
    return List.copyOf(keptOf(session));
  }

  void forget(Session session) {
    var own = bySession.isEmpty() ? null : bySession.remove(session);
    if (own == null) return;
    bytes -= own.bytes;
    own.notices.forEach(notice -> noteDropped(session, notice));
  }

  private static void noteDropped(Session session, SessionReport.Notice notice) {
    session.lacksEarlierTopics |= notice instanceof SessionReport.Left;
  }

  private List<SessionReport.Notice> keptOf(Session session) {
    var own = bySession.isEmpty() ? null : bySession.get(session);
    return own == null ? List.of() : own.notices;
  }

  private static void removeSame(Frame.Failure failure, Own own) {
    for (int i = own.notices.size() - 1; i >= 0; i--) {
      if (own.notices.get(i) instanceof SessionReport.Told told && told.frame().equals(failure)) {
        own.bytes -= own.notices.remove(i).heapBytes();
      }
    }
  }

  private boolean isNotable(Session session, Frame frame) {
    if (frame instanceof Frame.Status status)
      return status.state() != Frame.State.LIVE || isNotedAsLate(session, status.home());
    if (frame instanceof Frame.Failure it) return it.topic() == null || isShort(it.topic());
    return frame instanceof Frame.Reset;
  }

  private boolean isNotedAsLate(Session session, Region home) {
    for (var notice : keptOf(session).reversed()) {
      if (notice instanceof SessionReport.Told(Frame.Status it, _) && it.home().equals(home))
        return it.state() != Frame.State.LIVE;
    }
    return false;
  }

  private static boolean isShort(String topic) {
    return topic.length() <= 2 * Topic.MAX_BYTES;
  }
}
