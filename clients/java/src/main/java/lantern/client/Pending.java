package lantern.client;

import org.jspecify.annotations.Nullable;

/** An event between {@code publish} and its outcome. */
final class Pending {
  /** What an event costs beyond its text, so that the memory limit also holds for tiny ones. */
  private static final int OVERHEAD_BYTES = 128;

  /** A key outlasts the deadline by 10 s, and a request may land 6 s after its window. */
  private static final long ARRIVES_LATE_MILLIS = 4_000;

  /** The event as it goes on the wire, key included, so that every attempt is the same. */
  final byte[] json;

  final @Nullable Long seq;

  /** It has a seq, and is no reset, which could skip to that over later events. */
  final boolean hasOnePlace;

  final Moment deadline;
  final ReceiptFuture<Receipt> future = new ReceiptFuture<>();

  /** An attempt may have been stored, so no later refusal can show that it was not. */
  boolean inDoubt;

  /** Until when such an attempt may still be stored, on the steady clock. */
  long landsByMillis = Long.MIN_VALUE;

  Pending(byte[] json, @Nullable Long seq, boolean isReset, Moment deadline) {
    this.json = json;
    this.seq = seq;
    this.hasOnePlace = seq != null && !isReset;
    this.deadline = deadline;
  }

  /** Keys are looked up first, so a used number is another event's, and no attempt can get it. */
  boolean isRuledOutBy(Failure failure) {
    return failure.is("wrong_seq") && seq != null && failure.head().orElse(0) >= seq;
  }

  /** Only a repeat depends on the key, so only a repeat heeds the wall clock. */
  boolean isLate(Moment at) {
    return at.steadyMillis() >= deadline.steadyMillis()
        || (inDoubt && at.wallMillis() >= deadline.wallMillis());
  }

  /** How long a request with this event may take to arrive, if it leaves now. */
  long arrivesWithinMillis(Moment at) {
    if (hasOnePlace) return Long.MAX_VALUE;
    long wallMillis = inDoubt ? deadline.wallMillis() - at.wallMillis() : Long.MAX_VALUE;
    return Math.min(deadline.steadyMillis() - at.steadyMillis(), wallMillis) + ARRIVES_LATE_MILLIS;
  }

  int costBytes() {
    return json.length + OVERHEAD_BYTES;
  }
}
