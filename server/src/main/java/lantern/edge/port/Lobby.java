package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Where one thread's new sockets wait to be started. Those who have begun go first, so a storm
 * waits here, where it costs nothing, and not in front of the clients that stayed. Sockets that are
 * surely viewers' have a line of their own, which publishers do not wait behind.
 *
 * <p>Under TLS many viewers cannot be told from publishers. So the other line is served from both
 * ends in turn: a publisher that comes after a storm does not wait it out, and nobody starves.
 */
final class Lobby<T> {
  /** However busy the thread is, some sockets start this often. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** Half of what a page allows for opening. */
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(5);

  /** A pause of the process is a small part of this. */
  private static final long PACE_OVER_NANOS = SECONDS.toNanos(1);

  private final ArrayDeque<T> viewers = new ArrayDeque<>();
  private final ArrayDeque<T> others = new ArrayDeque<>();
  private final int startsAtATime;
  private final Consumer<T> start;
  private final Consumer<T> sendAway;
  private long startedNanos;
  private long paceSinceNanos;
  private long viewersStarted;
  private boolean isNewestsTurn;

  Lobby(int startsAtATime, Consumer<T> start, Consumer<T> sendAway, long nowNanos) {
    this.startsAtATime = startsAtATime;
    this.start = start;
    this.sendAway = sendAway;
    this.startedNanos = nowNanos;
  }

  void add(T socket, boolean isViewer, long nowNanos) {
    if (viewers.isEmpty()) timePaceFrom(nowNanos);
    (isViewer ? viewers : others).addLast(socket);
  }

  boolean isEmpty() {
    return viewers.isEmpty() && others.isEmpty();
  }

  /**
   * @param isBehind sockets that have been started are waiting to be read, or long to be written
   */
  void work(boolean isBehind, long nowNanos) {
    if (isBehind && nowNanos - startedNanos < LONGEST_GAP_NANOS) return;
    startedNanos = nowNanos;
    for (int i = 0; i < startsAtATime && !isEmpty(); i++) {
      boolean isViewersTurn = others.isEmpty() || (i % 2 == 1 && !viewers.isEmpty());
      if (isViewersTurn) viewersStarted++;
      start.accept(isViewersTurn ? viewers.removeFirst() : takeOther());
    }
    sendSurplusAway(nowNanos);
  }

  private T takeOther() {
    T socket = isNewestsTurn ? others.removeLast() : others.removeFirst();
    isNewestsTurn = !isNewestsTurn;
    return socket;
  }

  /** They can be trying another replica, for the time that they would wait here in vain. */
  private void sendSurplusAway(long nowNanos) {
    long overNanos = nowNanos - paceSinceNanos;
    if (overNanos < PACE_OVER_NANOS) return;
    long startInTime = viewersStarted * LONGEST_WAIT_NANOS / overNanos;
    while (viewers.size() > startInTime) sendAway.accept(viewers.removeLast());
    timePaceFrom(nowNanos);
  }

  private void timePaceFrom(long nowNanos) {
    paceSinceNanos = nowNanos;
    viewersStarted = 0;
  }
}
