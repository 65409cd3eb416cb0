package lantern.base.batch;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import lantern.base.log.Checksum;
import lantern.base.topic.TopicEvent;

/**
 * The time at the start of a batch's body. A replay reads it without the rest of the entry, so it
 * has a checksum of its own.
 */
public final class BatchTime {
  /** So much of a body holds its version and its time. No body with an event is shorter. */
  public static final int OPENING_BYTES = 14;

  private BatchTime() {}

  /** Takes a heap buffer that is positioned at a body. Empty if the bytes are damaged. */
  public static OptionalLong ofOpening(ByteBuffer body) {
    int version = body.get();
    if (!Batch.isKnown(version)) return OptionalLong.empty();
    try {
      return OptionalLong.of(version > Batch.PLAIN_VERSION ? read(body) : TopicEvent.NO_TIME);
    } catch (BufferUnderflowException | IllegalArgumentException damaged) {
      return OptionalLong.empty();
    }
  }

  static void put(ByteBuffer out, long millis) {
    int start = out.position();
    Batch.putNumber(out, millis);
    if (millis != TopicEvent.NO_TIME) out.putInt(checksumSince(start, out));
  }

  static long read(ByteBuffer in) {
    int start = in.position();
    long millis = Batch.number(in);
    if (millis != TopicEvent.NO_TIME) Batch.require(checksumSince(start, in) == in.getInt());
    return millis;
  }

  private static int checksumSince(int start, ByteBuffer bytes) {
    return Checksum.of(bytes.array(), bytes.arrayOffset() + start, bytes.position() - start);
  }
}
