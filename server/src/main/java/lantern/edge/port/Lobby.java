package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.OptionalLong;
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

  /** For each such time that live events wait, half as many sockets start between their turns. */
  private static final long LIVE_WAIT_STEP_NANOS = MILLISECONDS.toNanos(150);

  /** The longest that a client waits before it dials again. */
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * Paces vary, and the others' figures are a little old. So a wait may pass theirs by this part.
   */
  private static final int SLACK_PART = 4;

  /** Nobody is sent away to save a shorter wait, nor before the others can have told of theirs. */
  private static final long BRIEF_NANOS = SECONDS.toNanos(1);

  /**
   * For a gateway, which knows nothing of the others. It is half of what a page allows for opening.
   */
  private static final long VIEWERS_BLIND_NANOS = SECONDS.toNanos(5);

  /** A line of no more than this is no crowd, however slowly it moves. */
  private static final int FEW = 32;

  private static final long PACE_KNOWN_NANOS = MILLISECONDS.toNanos(250);

  /** A pause of the process is a small part of this. */
  private static final long PACE_OVER_NANOS = SECONDS.toNanos(2);

  private final ArrayDeque<T> viewers = new ArrayDeque<>();
  private final ArrayDeque<T> others = new ArrayDeque<>();

  /** Viewers that could not be sent away. They start before the rest. */
  private final ArrayDeque<T> spared = new ArrayDeque<>();

  private final int mostAtATime;
  private final Predicate<T> tryStart;
  private final Predicate<T> trySendAway;
  private OptionalLong elsewhereNanos = OptionalLong.empty();
  private int startsAtATime;

  /** Its live events wait, while most other replicas start a socket at once. */
  private boolean isFullerThanMost;

  private long startedNanos;
  private long paceSinceNanos;
  private long started;
  private long sentAway;
  private boolean isNewestsTurn;

  /**
   * @param tryStart false if it closed the socket instead, which takes no turn
   * @param trySendAway false if that client would not dial again
   */
  Lobby(int startsAtATime, Predicate<T> tryStart, Predicate<T> trySendAway, long nowNanos) {
    this.mostAtATime = startsAtATime;
    this.startsAtATime = startsAtATime;
    this.tryStart = tryStart;
    this.trySendAway = trySendAway;
    this.startedNanos = nowNanos;
  }

  void add(T socket, boolean isViewer, long nowNanos) {
    if (isEmpty()) {
      paceSinceNanos = nowNanos;
      started = 0;
      sentAway = 0;
    }
    (isViewer ? viewers : others).addLast(socket);
  }

  boolean isEmpty() {
    return viewers.isEmpty() && others.isEmpty() && spared.isEmpty();
  }

  /** Takes the {@link #waitNanos} that most other replicas can offer, if that is known. */
  void compareWith(OptionalLong elsewhereNanos) {
    this.elsewhereNanos = elsewhereNanos;
  }

  /** Takes how long the clients that stayed are waiting for their live events. */
  void giveWay(long liveWaitNanos) {
    long halvings = Math.min(2, liveWaitNanos / LIVE_WAIT_STEP_NANOS);
    startsAtATime = Math.max(1, mostAtATime >> halvings);
    isFullerThanMost = halvings > 0 && elsewhereNanos.orElse(REDIAL_NANOS) < REDIAL_NANOS;
  }

  /**
   * How long it would take to start all who wait, at the pace of the last second or two. Those sent
   * away in that time count too, or full replicas would each take the other for one with room.
   */
  long waitNanos(long nowNanos) {
    long count = viewers.size() + others.size() + spared.size() + sentAway;
    if (count <= FEW || nowNanos - paceSinceNanos < PACE_KNOWN_NANOS) return 0;
    return nanosToStart(count, nowNanos);
  }

  /**
   * @param isBehind sockets that have been started are waiting to be read, or long to be written
   */
  void work(boolean isBehind, long nowNanos) {
    if ((isBehind || isFullerThanMost) && nowNanos - startedNanos < LONGEST_GAP_NANOS) return;
    startedNanos = nowNanos;
    int turns = isBehind ? mostAtATime : startsAtATime;
    if (isFullerThanMost) turns = Math.max(1, mostAtATime / 2);
    for (int turn = 0; turn < turns && !isEmpty(); ) {
      var line = spared.isEmpty() ? viewers : spared;
      boolean isViewersTurn = others.isEmpty() || (started % 2 == 1 && !line.isEmpty());
      if (!tryStart.test(isViewersTurn ? line.removeFirst() : takeOther())) continue;
      turn++;
      started++;
    }
    if (nowNanos - paceSinceNanos < BRIEF_NANOS) return;
    sendSurplusAway(nowNanos);
    if (nowNanos - paceSinceNanos < PACE_OVER_NANOS) return;
    paceSinceNanos += (nowNanos - paceSinceNanos) / 2;
    started /= 2;
    sentAway /= 2;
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
    long usualNanos = elsewhereNanos.getAsLong();
    long longestNanos = Math.max(BRIEF_NANOS, usualNanos + usualNanos / SLACK_PART + REDIAL_NANOS);
    shorten(viewers, others, longestNanos, nowNanos);
    shorten(others, viewers, longestNanos, nowNanos);
  }

  /** The two lines take turns, so a line's last also waits for as many of the other. */
  private void shorten(ArrayDeque<T> line, ArrayDeque<T> beside, long toNanos, long nowNanos) {
    while (line.size() > FEW
        && nanosToStart(line.size() + Math.min(line.size(), beside.size()), nowNanos) > toNanos) {
      T socket = line.removeLast();
      if (trySendAway.test(socket)) sentAway++;
      else spared.addLast(socket);
    }
  }

  private long nanosToStart(long count, long nowNanos) {
    return count * (nowNanos - paceSinceNanos) / Math.max(1, started);
  }
}
