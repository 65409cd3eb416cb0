package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tails of all feeds. A tail only bridges the wait for a turn, and whoever needs more
 * reads the log. Being short, tails cost the collector little.
 */
final class Tails {
  private static final long AGE_WHEN_IDLE_NANOS = MILLISECONDS.toNanos(50);
  private static final long RECENT_NANOS = MILLISECONDS.toNanos(1000);

  /** Dropping what turns wait for would only add reads to the load. */
  private static final long AGE_WHEN_BUSY_NANOS = MILLISECONDS.toNanos(10_000);

  /** What a frame costs besides its data. */
  private static final int FRAME_OVERHEAD_BYTES = 192;

  /** Those that have a tail. */
  private final Bag<TopicFeed> feeds = new Bag<>();

  /**
   * By their places in that bag. A feed does not hold its own, for the reason in {@link
   * LinkedQueues}.
   */
  private Frame.@Nullable Published[][] rings = new Frame.Published[64][];

  private final long maxBytes;
  private long bytes;

  Tails(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void open(TopicFeed feed) {
    if (feeds.size() == rings.length) rings = Arrays.copyOf(rings, 2 * rings.length);
    feeds.add(feed);
    setRing(feed, new Frame.Published[2]);
  }

  /** Its length is a power of two, and it is indexed by seq. */
  Frame.@Nullable Published[] ringOf(TopicFeed feed) {
    return rings[Bag.placeOf(feed)];
  }

  void setRing(TopicFeed feed, Frame.@Nullable Published[] ring) {
    rings[Bag.placeOf(feed)] = ring;
  }

  void close(TopicFeed feed) {
    int last = feeds.size() - 1;
    setRing(feed, rings[last]);
    rings[last] = null;
    feeds.remove(feed);
  }

  /** Returns the bytes that it has added. */
  int count(Frame.Published frame, int sign) {
    int more = sign * (frame.data().length + FRAME_OVERHEAD_BYTES);
    bytes += more;
    return more;
  }

  /**
   * When room is short, what only stalled readers and a flood's viewers still lack goes first.
   *
   * @param idle no session awaits a turn, so only those with a full socket are behind
   * @param waitNanos of the first session in the live line
   */
  void age(boolean idle, long waitNanos, long nowNanos) {
    long busyNanos = isStrained() ? RECENT_NANOS : AGE_WHEN_BUSY_NANOS;
    forgetThrough(nowNanos - (idle ? AGE_WHEN_IDLE_NANOS : waitNanos + busyNanos));
  }

  /** Whether a frame came so lately that a new cursor which lacks it cannot have expired. */
  static boolean isRecent(Frame.Published frame, long nowNanos) {
    return nowNanos - frame.arrivedNanos < RECENT_NANOS;
  }

  /** Whether frames are near to being dropped for room. */
  boolean isStrained() {
    return bytes > maxBytes / 2;
  }

  /**
   * Cuts the longest tails, and by enough that it need not do so again at once. One read replaces
   * many frames of a long tail, and a flood then costs other topics nothing.
   */
  void fitBudget() {
    if (bytes <= maxBytes) return;
    long aimBytes = maxBytes / 4 * 3;
    for (long mostBytes = aimBytes; bytes > aimBytes; mostBytes /= 2) {
      for (int i = feeds.size() - 1; i >= 0 && bytes > aimBytes; i--) {
        feeds.get(i).cutTailTo(mostBytes);
      }
    }
  }

  /** Backwards, because a feed that loses its tail leaves the bag. */
  private void forgetThrough(long nanos) {
    for (int i = feeds.size() - 1; i >= 0; i--) feeds.get(i).forgetThrough(nanos);
  }
}
