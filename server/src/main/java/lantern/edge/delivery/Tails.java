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
  private static final long AGE_WHEN_BUSY_NANOS = MILLISECONDS.toNanos(1000);

  /** While turns are slow to come. Dropping what they wait for would only add reads to the load. */
  private static final long AGE_WHEN_SWAMPED_NANOS = MILLISECONDS.toNanos(5000);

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

  void count(Frame.Published frame, int sign) {
    bytes += (long) sign * (frame.data().length + FRAME_OVERHEAD_BYTES);
  }

  /**
   * @param idle no session awaits a turn, so only those with a full socket are behind
   * @param waitedNanos by the last frame that was sent from a tail
   */
  void age(boolean idle, long waitedNanos, long nowNanos) {
    long busyNanos = Math.clamp(3 * waitedNanos, AGE_WHEN_BUSY_NANOS, AGE_WHEN_SWAMPED_NANOS);
    forgetThrough(nowNanos - (idle ? AGE_WHEN_IDLE_NANOS : busyNanos));
  }

  /** Whether a frame came so lately that a new cursor which lacks it cannot have expired. */
  static boolean isRecent(Frame.Published frame, long nowNanos) {
    return nowNanos - frame.arrivedNanos < AGE_WHEN_BUSY_NANOS;
  }

  /** Whether frames are near to being dropped, for room or because they have waited this long. */
  boolean isStrained(long waitedNanos) {
    return bytes > maxBytes / 3 || waitedNanos > AGE_WHEN_BUSY_NANOS / 3;
  }

  /** Drops the oldest frames, and enough of them that it need not do so again at once. */
  void fitBudget(long nowNanos) {
    if (bytes <= maxBytes) return;
    for (long ageNanos = AGE_WHEN_SWAMPED_NANOS; bytes > maxBytes / 4 * 3; ageNanos /= 2) {
      forgetThrough(nowNanos - ageNanos);
    }
  }

  /** Backwards, because a feed that loses its tail leaves the bag. */
  private void forgetThrough(long nanos) {
    for (int i = feeds.size() - 1; i >= 0; i--) feeds.get(i).forgetThrough(nanos);
  }
}
