package lantern.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import lantern.delivery.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A publish's body. While it arrives it is {@link HeldInput}; once parsed, its drafts are counted
 * at the door.
 */
final class Upload {
  /** A longer request is taken for a flood's if this much of it names no other project. */
  private static final int OPENING_BYTES = 16 << 10;

  /** Enough for the first topic, if it comes before its data. */
  private static final int FIRST_TOPIC_BYTES = 320;

  private static final byte[] EMPTY = {};

  private final Admission admission;
  private byte[] text = EMPTY;
  private int length;
  private @Nullable String project;
  private boolean isParsed;
  private boolean isShed;

  Upload(Admission admission) {
    this.admission = admission;
  }

  static void checkLength(long bytes) throws Refusal {
    if (bytes > PublishBody.MAX_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a request is at most 4 MiB; split it");
    }
  }

  void append(ByteBuf part, boolean isLast) throws Refusal {
    checkLength((long) length + part.readableBytes());
    if (!isShed && length < OPENING_BYTES && admission.publishBytes.isCrowded()) {
      keep(part, Math.min(part.readableBytes(), OPENING_BYTES - length));
      if (isLast || length == OPENING_BYTES) shedIfFlood();
    }
    if (isShed) length += part.readableBytes();
    else keep(part, part.readableBytes());
  }

  /** Its project has its share in flight, so it was read and thrown away. */
  boolean isShed() {
    return isShed;
  }

  int heldBytes() {
    return text.length;
  }

  /** The one that the text opens with, if that is plain. */
  @Nullable String project() {
    if (project == null && Math.min(length, text.length) >= FIRST_TOPIC_BYTES)
      project = SoleProject.of(text, FIRST_TOPIC_BYTES).orElse(null);
    return project;
  }

  /** The drafts take the text's place in memory. */
  PublishBody parse(TopicNames names) throws Refusal {
    byte[] whole = text;
    text = EMPTY;
    isParsed = true;
    admission.publishes.incrementAndGet();
    return PublishBody.parse(whole, length, names);
  }

  void release() {
    if (isParsed) admission.publishes.decrementAndGet();
    isParsed = false;
    text = EMPTY;
  }

  private void keep(ByteBuf part, int bytes) {
    int needed = length + bytes;
    if (needed > text.length) {
      text = Arrays.copyOf(text, Math.clamp(2L * text.length, needed, PublishBody.MAX_BYTES));
    }
    part.readBytes(text, length, bytes);
    length = needed;
  }

  private void shedIfFlood() {
    String sole = SoleProject.of(text, length).orElse(null);
    if (sole == null || admission.publishBytes.admits(sole)) return;
    admission.meters.refusals.add(sole, "publish_bytes", 1, System.nanoTime());
    isShed = true;
    text = EMPTY;
  }
}
