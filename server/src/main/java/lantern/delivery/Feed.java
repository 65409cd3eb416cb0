package lantern.delivery;

import static java.util.Objects.requireNonNull;

import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Topic;
import org.jspecify.annotations.Nullable;

/** A watched topic: its head, its subscriptions, and a tail of the frames that end at the head. */
final class Feed extends Bag.Member {
  private static final Frame.@Nullable Published[] NO_TAIL = {};
  private static final int SMALL_TAIL = 4;

  final Topic topic;
  final HomeStanding home;
  final Bag<Subscription> subscriptions = new Bag<>();

  /** The head has moved, and the subscriptions have yet to hear of it. */
  boolean moved;

  /** Subscriptions that are short of the head. Without any, the tail is of no use. */
  int behind;

  /** See {@link Frame.Published#opening}. */
  byte @Nullable [] opening;

  private final Tails tails;
  private Epoch epoch;
  private long head;

  /** A ring whose length is a power of two, indexed by seq. */
  private Frame.@Nullable Published[] tail = NO_TAIL;

  private int tailLength;

  Feed(Topic topic, HomeStanding home, Cursor head, Tails tails) {
    this.tails = tails;
    this.topic = topic;
    this.home = home;
    this.epoch = head.epoch();
    this.head = head.seq();
  }

  Epoch epoch() {
    return epoch;
  }

  long head() {
    return head;
  }

  /** Whether a reader at that position has nothing to learn from this feed. */
  boolean isCoveredBy(Epoch readerEpoch, long seq) {
    return seq >= head && readerEpoch.value() == epoch.value();
  }

  /** Moves the head past events that did not pass here. */
  void jump(Epoch newEpoch, long newHead) {
    forgetAll();
    epoch = newEpoch;
    head = newHead;
  }

  /** Takes the event that follows the head. */
  void append(Frame.Published frame) {
    if (tailLength == tail.length) grow();
    if (tailLength++ == 0) tails.feeds.add(this);
    tail[slot(++head)] = frame;
    tails.count(frame, 1);
  }

  /** The frame that follows that position, if the tail has it. */
  Frame.@Nullable Published after(Epoch readerEpoch, long seq) {
    boolean held = seq < head && seq >= head - tailLength && readerEpoch.value() == epoch.value();
    return held ? tail[slot(seq + 1)] : null;
  }

  /** One subscription is no longer behind. */
  void caughtUp() {
    if (--behind == 0) forgetAll();
  }

  /** Drops the frames that arrived at or before that moment. */
  void forgetThrough(long nanos) {
    while (tailLength > 0 && oldest().arrivedNanos - nanos <= 0) forgetOldest();
  }

  private void forgetAll() {
    while (tailLength > 0) forgetOldest();
  }

  private Frame.Published oldest() {
    return requireNonNull(tail[slot(head - tailLength + 1)]);
  }

  private void forgetOldest() {
    tails.count(oldest(), -1);
    tail[slot(head - --tailLength)] = null;
    if (tailLength > 0) return;
    tails.feeds.remove(this);
    if (tail.length > SMALL_TAIL) tail = NO_TAIL;
  }

  private void grow() {
    var larger = new Frame.Published[Math.max(SMALL_TAIL, tail.length * 2)];
    for (long seq = head - tailLength + 1; seq <= head; seq++) {
      larger[(int) seq & (larger.length - 1)] = tail[slot(seq)];
    }
    tail = larger;
  }

  private int slot(long seq) {
    return (int) seq & (tail.length - 1);
  }
}
