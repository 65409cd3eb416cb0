package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Where one thread's new sockets wait to be started. Those who have begun go first, so a storm
 * waits here, where it costs nothing, and not in front of the clients that stayed. Sockets that are
 * surely viewers' have a line of their own, which publishers do not wait behind.
 *
 * <p>Under TLS some viewers cannot be told from publishers. So the other line is served from both
 * ends in turn: a publisher that comes after a storm does not wait it out, and nobody starves.
 *
 * <p>Whoever would start clearly sooner at most other replicas is sent away unread. So a slow
 * replica finishes with the rest, and a storm that fills them all alike costs no second dial.
 */
final class Lobby<T> {
  /** However busy the thread is, some sockets start this often. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** The longest that a client waits before it dials again. */
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(500);

  /** Nobody is sent away to save a shorter wait, nor before the others can have told of theirs. */
  private static final long BRIEF_NANOS = SECONDS.toNanos(1);

  /** While nothing is known of other replicas. It is half of what a page allows for opening. */
  private static final long VIEWERS_BLIND_NANOS = SECONDS.toNanos(5);

  /** A line of no more than this is no crowd, however slowly it moves. */
  private static final int FEW = 32;

  private static final long PACE_KNOWN_NANOS = MILLISECONDS.toNanos(250);

  /** A pause of the process is a small part of this. */
  private static final long PACE_OVER_NANOS = SECONDS.toNanos(2);

  private final ArrayDeque<T> viewers = new ArrayDeque<>();
  private final ArrayDeque<T> others = new ArrayDeque<>();
  private final int startsAtATime;
  private final Predicate<T> tryStart;
  private final Consumer<T> sendAway;
  private OptionalLong elsewhereNanos = OptionalLong.empty();
  private long startedNanos;
  private long paceSinceNanos;
  private long started;
  private boolean isNewestsTurn;

  /**
   * @param tryStart false if it closed the socket instead, which takes no turn
   */
  Lobby(int startsAtATime, Predicate<T> tryStart, Consumer<T> sendAway, long nowNanos) {
    this.startsAtATime = startsAtATime;
    this.tryStart = tryStart;
    this.sendAway = sendAway;
    this.startedNanos = nowNanos;
  }

  void add(T socket, boolean isViewer, long nowNanos) {
    if (isEmpty()) {
      paceSinceNanos = nowNanos;
      started = 0;
    }
    (isViewer ? viewers : others).addLast(socket);
  }

  boolean isEmpty() {
    return viewers.isEmpty() && others.isEmpty();
  }

  /** Takes the {@link #waitNanos} that most other replicas can offer, if they have said. */
  void compareWith(OptionalLong elsewhereNanos) {
    this.elsewhereNanos = elsewhereNanos;
  }

  /** How long it will take to start all who wait, at the pace of the last second or two. */
  long waitNanos(long nowNanos) {
    int count = viewers.size() + others.size();
    if (count <= FEW || nowNanos - paceSinceNanos < PACE_KNOWN_NANOS) return 0;
    return nanosToStart(count, nowNanos);
  }

  /**
   * @param isBehind sockets that have been started are waiting to be read, or long to be written
   */
  void work(boolean isBehind, long nowNanos) {
    if (isBehind && nowNanos - startedNanos < LONGEST_GAP_NANOS) return;
    startedNanos = nowNanos;
    for (int turn = 0; turn < startsAtATime && !isEmpty(); ) {
      boolean isViewersTurn = others.isEmpty() || (turn % 2 == 1 && !viewers.isEmpty());
      if (!tryStart.test(isViewersTurn ? viewers.removeFirst() : takeOther())) continue;
      turn++;
      started++;
    }
    if (nowNanos - paceSinceNanos < BRIEF_NANOS) return;
    sendSurplusAway(nowNanos);
    if (nowNanos - paceSinceNanos < PACE_OVER_NANOS) return;
    paceSinceNanos += (nowNanos - paceSinceNanos) / 2;
    started /= 2;
  }

  private T takeOther() {
    T socket = isNewestsTurn ? others.removeLast() : others.removeFirst();
    isNewestsTurn = !isNewestsTurn;
    return socket;
  }

  /** A socket that may be a publisher's goes only on the word that others have room. */
  private void sendSurplusAway(long nowNanos) {
    if (elsewhereNanos.isEmpty()) {
      shorten(viewers, others, VIEWERS_BLIND_NANOS, nowNanos);
      return;
    }
    long longestNanos = Math.max(BRIEF_NANOS, elsewhereNanos.getAsLong() + REDIAL_NANOS);
    shorten(viewers, others, longestNanos, nowNanos);
    shorten(others, viewers, longestNanos, nowNanos);
  }

  /** The two lines take turns, so a line's last also waits for as many of the other. */
  private void shorten(ArrayDeque<T> line, ArrayDeque<T> beside, long toNanos, long nowNanos) {
    while (line.size() > FEW
        && nanosToStart(line.size() + Math.min(line.size(), beside.size()), nowNanos) > toNanos) {
      sendAway.accept(line.removeLast());
    }
  }

  private long nanosToStart(int count, long nowNanos) {
    return count * (nowNanos - paceSinceNanos) / Math.max(1, started);
  }
}
