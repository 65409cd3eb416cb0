package lantern.edge.delivery;

import lantern.base.fairness.FairQueue;

/**
 * Holds one thread's events back for the {@link Uplink}, and shares what that allows equally among
 * projects. A subscription that waits is only a cursor. Its session still gets its other topics,
 * statuses and pings.
 *
 * <p>A large event cannot be slowed once it has begun. So its copies to a crowd first wait for room
 * in the uplink's window, even while there is no limit.
 */
final class Pacer {
  /** A smaller event leaves in a connection's first flight of packets. */
  private static final int LARGE_BYTES = 16 << 10;

  /** About what an event's frame and its packet's headers add. */
  private static final int FRAME_BYTES = 160;

  /** For {@link Subscription#grantedBytes}. */
  private static final int WAITING = -1;

  /** Subscriptions that end keep their places in line, until there are this many. */
  private static final int ENDED_MAX = 1000;

  /** Few, since these count as under way. With one, its project would always seem new in line. */
  private static final int BEGUN_MAX = 2;

  private record Waiter(Subscription subscription, int bytes, boolean needsWindow) {}

  private final FairQueue<String, Waiter> forWindow = new FairQueue<>();
  private final FairQueue<String, Waiter> forLimit = new FairQueue<>();
  private final Uplink uplink;

  /** Copies that have their room in the window, and wait for the limit. */
  private int begun;

  /** What the copy that was last allowed has of the window. */
  private int windowBytes;

  private long nextGrantNanos;
  private long toldBytes;
  private boolean hasHeldBack;
  private int ended;

  Pacer(Uplink uplink, long nowNanos) {
    this.uplink = uplink;
    this.nextGrantNanos = nowNanos;
  }

  /** Whether the event may be sent now. If not, the subscription is retried in its turn. */
  boolean tryStart(Subscription subscription, int eventBytes, long nowNanos) {
    windowBytes = 0;
    int granted = subscription.grantedBytes;
    if (granted == 0 && eventBytes < LARGE_BYTES && !uplink.isLimited()) return true;
    if (granted == WAITING) return false;
    boolean needsWindow = needsWindow(subscription, eventBytes);
    if (granted >= (needsWindow ? LARGE_BYTES : 1)) {
      int left = granted - costOf(eventBytes);
      subscription.grantedBytes = eventBytes < LARGE_BYTES ? Math.max(0, left) : 0;
      if (left < 0) charge(-left, nowNanos);
      if (needsWindow) windowBytes = eventBytes;
      return true;
    }
    giveBackGrant(subscription, nowNanos);
    var waiter = new Waiter(subscription, wantedBytes(subscription, eventBytes), needsWindow);
    boolean mustWait = !forLimit.isEmpty() || !isPaidUp(nowNanos);
    if (needsWindow && (mustWait || !forWindow.isEmpty() || !uplink.tryBegin(eventBytes, nowNanos)))
      return enqueue(forWindow, waiter);
    if (mustWait) return enqueue(forLimit, waiter);
    charge(costOf(eventBytes), nowNanos);
    if (needsWindow) windowBytes = eventBytes;
    return true;
  }

  /** The copy that was last allowed has only so many bytes on the wire. The rest never leave. */
  void noteShrunk(int bytes) {
    if (windowBytes > bytes) uplink.cancel(windowBytes - bytes);
    windowBytes = 0;
  }

  boolean holdsBack(Subscription subscription) {
    return subscription.grantedBytes == WAITING;
  }

  /** It has caught up, perhaps by a reset, and so has no use for the rest of its grant. */
  void giveBackGrant(Subscription subscription, long nowNanos) {
    int granted = subscription.grantedBytes;
    if (granted <= 0) return;
    subscription.grantedBytes = 0;
    charge(-granted, nowNanos);
    if (granted >= LARGE_BYTES) uplink.cancel(granted);
  }

  /** Call it once the subscription has ended. */
  void forget(Subscription subscription, long nowNanos) {
    giveBackGrant(subscription, nowNanos);
    if (!holdsBack(subscription) || ++ended < ENDED_MAX) return;
    ended = 0;
    forWindow.takeIf(waiter -> waiter.subscription.hasEnded());
    forLimit.takeIf(waiter -> waiter.subscription.hasEnded() && !waiter.needsWindow);
  }

  /** If not, {@link #work} must be called again within milliseconds. */
  boolean isIdle() {
    return forWindow.isEmpty() && forLimit.isEmpty();
  }

  void tick(Counts counts, long nowNanos) {
    long deliveredBytes = counts.deliveredBytes() + FRAME_BYTES * counts.deliveries();
    uplink.tick(deliveredBytes - toldBytes, hasHeldBack, nowNanos);
    toldBytes = deliveredBytes;
    hasHeldBack = false;
  }

  /** Call it between turns. */
  void work(long nowNanos) {
    if (isIdle()) return;
    passThroughWindow(nowNanos);
    while (!forLimit.isEmpty() && isPaidUp(nowNanos)) {
      Waiter next = forLimit.takeNext().item();
      if (!next.subscription.hasEnded()) grant(next, nowNanos);
      if (!next.needsWindow) continue;
      begun--;
      passThroughWindow(nowNanos);
    }
    hasHeldBack |= !forLimit.isEmpty();
  }

  private void passThroughWindow(long nowNanos) {
    while (!forWindow.isEmpty() && begun < BEGUN_MAX) {
      Waiter next = forWindow.peek();
      if (!next.subscription.hasEnded() && !uplink.tryBegin(next.bytes, nowNanos)) return;
      forWindow.takeNext();
      if (next.subscription.hasEnded()) continue;
      begun++;
      enqueue(forLimit, next);
    }
  }

  private void grant(Waiter waiter, long nowNanos) {
    waiter.subscription.grantedBytes = waiter.bytes;
    charge(waiter.bytes, nowNanos);
    waiter.subscription.retry();
  }

  private boolean isPaidUp(long nowNanos) {
    return !uplink.isLimited() || nowNanos - nextGrantNanos >= 0;
  }

  private void charge(int bytes, long nowNanos) {
    if (uplink.isLimited()) nextGrantNanos = uplink.charge(bytes, nowNanos);
  }

  private static boolean enqueue(FairQueue<String, Waiter> line, Waiter waiter) {
    waiter.subscription.grantedBytes = WAITING;
    line.add(waiter.subscription.feed.topic.project(), waiter, waiter.bytes);
    return false;
  }

  private static boolean needsWindow(Subscription subscription, int eventBytes) {
    return eventBytes >= LARGE_BYTES
        && (long) eventBytes * subscription.feed.subscriptions.size() > Uplink.ALWAYS_ALLOWED_BYTES;
  }

  /** One large event, or as many small ones as it lacks and one write holds. */
  private static int wantedBytes(Subscription subscription, int eventBytes) {
    if (eventBytes >= LARGE_BYTES) return eventBytes;
    long lacking =
        subscription instanceof ValueWatch ? 1 : subscription.feed.head() - subscription.seq;
    return (int)
        Math.min(LARGE_BYTES - 1, Math.clamp(lacking, 1, LARGE_BYTES) * (long) costOf(eventBytes));
  }

  private static int costOf(int eventBytes) {
    return eventBytes + FRAME_BYTES;
  }
}
