package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps a topic's large events from starting on all its sockets at once. Thousands of transfers on
 * a full network lose so many packets that nobody's pings arrive, and every page then reconnects.
 *
 * <p>So a topic may have only as many bytes in doubt as it has lately sent without loss, and a
 * little more. A copy is in doubt while it is new or losing packets, so distant, slow and stalled
 * readers hold nobody up. Those who wait still get their other topics, statuses and pings. See
 * journal/crowds.md.
 */
final class Broadcasts {
  /** A smaller event leaves in a connection's first flight of packets. */
  private static final int LARGE_BYTES = 16 << 10;

  /** So much starts at once, since it is over before it can silence anyone. */
  static final int HARMLESS_BYTES = 8 << 20;

  static final int ALWAYS_ALLOWED_BYTES = 1 << 20;

  /** So that what was sent without loss counts for about a second. */
  private static final double KEPT_EACH_TICK = 0.9;

  private static final long NEW_NANOS = MILLISECONDS.toNanos(250);
  private static final long DOUBT_AFTER_LOSS_NANOS = SECONDS.toNanos(1);

  /** Later losses are put down to the client's own link. */
  private static final long LONGEST_DOUBT_NANOS = SECONDS.toNanos(10);

  private static final class Copy {
    final int bytes;
    final long beganNanos;
    long doubtedUntilNanos;

    /** False while it has been given its turn, and reads the event. */
    boolean hasStarted;

    boolean hasLost;

    Copy(int bytes, long nowNanos) {
      this.bytes = bytes;
      this.beganNanos = nowNanos;
      this.doubtedUntilNanos = nowNanos + NEW_NANOS;
    }
  }

  /** One topic's. */
  private static final class Broadcast {
    /** Those in doubt. */
    final Map<Subscription, Copy> copies = new LinkedHashMap<>();

    /** Each with the size of its event. */
    final SequencedMap<Subscription, Integer> waiting = new LinkedHashMap<>();

    long doubtedBytes;
    double cleanBytes = HARMLESS_BYTES - ALWAYS_ALLOWED_BYTES;

    boolean hasRoomFor(int bytes) {
      return doubtedBytes + bytes <= ALWAYS_ALLOWED_BYTES + cleanBytes;
    }

    boolean isTurnOf(Subscription subscription) {
      return copies.get(subscription) instanceof Copy copy && !copy.hasStarted;
    }

    Copy add(Subscription subscription, int bytes, long nowNanos) {
      remove(subscription);
      var copy = new Copy(bytes, nowNanos);
      copies.put(subscription, copy);
      doubtedBytes += bytes;
      return copy;
    }

    void remove(Subscription subscription) {
      waiting.remove(subscription);
      if (copies.remove(subscription) instanceof Copy copy) doubtedBytes -= copy.bytes;
    }

    /** True if the doubt is over. */
    boolean settle(Session session, Copy copy, boolean isTick, long nowNanos) {
      boolean isSent = copy.hasStarted && session.canSend();
      if ((isTick || isSent) && session.outlet().isLosingPackets()) {
        copy.hasLost = true;
        copy.doubtedUntilNanos = nowNanos + DOUBT_AFTER_LOSS_NANOS;
      }
      boolean isDoubted =
          session.canSend() ? !copy.hasStarted : nowNanos - copy.doubtedUntilNanos < 0;
      if (isDoubted && nowNanos - copy.beganNanos < LONGEST_DOUBT_NANOS) return false;
      doubtedBytes -= copy.bytes;
      if (!copy.hasLost) cleanBytes += copy.bytes;
      return true;
    }

    /** True once nothing is left of it. */
    boolean work(boolean isTick, long nowNanos) {
      if (!isTick && waiting.isEmpty()) return false;
      if (isTick) cleanBytes *= KEPT_EACH_TICK;
      copies
          .entrySet()
          .removeIf(it -> settle(it.getKey().session, it.getValue(), isTick, nowNanos));
      while (!waiting.isEmpty() && hasRoomFor(waiting.firstEntry().getValue())) {
        var next = waiting.firstEntry();
        add(next.getKey(), next.getValue(), nowNanos);
        next.getKey().retry();
      }
      return copies.isEmpty();
    }
  }

  private final Map<TopicFeed, Broadcast> byFeed = new LinkedHashMap<>();

  /** Whether the event may be sent now. If not, the subscription is retried in its turn. */
  boolean tryStart(Subscription subscription, int bytes, long nowNanos) {
    if (bytes < LARGE_BYTES) return true;
    if ((long) bytes * subscription.feed.subscriptions.size() <= HARMLESS_BYTES) {
      forget(subscription);
      return true;
    }
    var broadcast = byFeed.computeIfAbsent(subscription.feed, _ -> new Broadcast());
    if (broadcast.isTurnOf(subscription)
        || (broadcast.hasRoomFor(bytes) && broadcast.waiting.isEmpty())) {
      broadcast.add(subscription, bytes, nowNanos).hasStarted = true;
      return true;
    }
    broadcast.waiting.putIfAbsent(subscription, bytes);
    return false;
  }

  boolean holdsBack(Subscription subscription) {
    return !isIdle()
        && byFeed.get(subscription.feed) instanceof Broadcast it
        && it.waiting.containsKey(subscription);
  }

  /** It has caught up, perhaps by a reset, and so has no use for a turn that it was given. */
  void passTurnOn(Subscription subscription) {
    if (!isIdle()
        && byFeed.get(subscription.feed) instanceof Broadcast it
        && it.isTurnOf(subscription)) {
      it.remove(subscription);
    }
  }

  void forget(Subscription subscription) {
    if (!isIdle() && byFeed.get(subscription.feed) instanceof Broadcast it) it.remove(subscription);
  }

  boolean isIdle() {
    return byFeed.isEmpty();
  }

  /** Call it between turns. */
  void work(boolean isTick, long nowNanos) {
    if (!isIdle()) byFeed.values().removeIf(it -> it.work(isTick, nowNanos));
  }
}
