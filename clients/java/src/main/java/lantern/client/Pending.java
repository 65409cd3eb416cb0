package lantern.client;

import java.util.concurrent.CompletableFuture;

/** An event between {@code publish} and its outcome. */
final class Pending {
  /** What an event costs beyond its text, so that the memory limit also holds for tiny ones. */
  private static final int OVERHEAD_BYTES = 128;

  /** The event as it goes on the wire, key included, so that every attempt is the same. */
  final byte[] json;

  final Moment deadline;
  final CompletableFuture<Receipt> future = new CompletableFuture<>();

  /** An attempt may have been stored, so no later refusal can show that it was not. */
  boolean inDoubt;

  Pending(byte[] json, Moment deadline) {
    this.json = json;
    this.deadline = deadline;
  }

  /** Only a repeat depends on the key, so only a repeat heeds the wall clock. */
  boolean isLate(Moment at) {
    return at.steadyMillis() >= deadline.steadyMillis()
        || (inDoubt && at.wallMillis() >= deadline.wallMillis());
  }

  int costBytes() {
    return json.length + OVERHEAD_BYTES;
  }
}
