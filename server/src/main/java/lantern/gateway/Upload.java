package lantern.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import lantern.delivery.ErrorCode;

/** A publish's body. While it arrives it is {@link HeldInput}; once whole, it draws on a quota. */
final class Upload {
  /** What a request holds besides its text, so that tiny ones are bounded too. */
  private static final int OVERHEAD_BYTES = 512;

  /** A longer request is taken for a flood's if this much of it names no other project. */
  private static final int OPENING_BYTES = 16 << 10;

  private static final byte[] EMPTY = {};

  private final Admission admission;
  private byte[] text = EMPTY;
  private int length;
  private long drawnBytes;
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

  /** The drafts take the text's place in memory, and are counted by its length. */
  PublishBody parse(TopicNames names) throws Refusal {
    byte[] whole = text;
    text = EMPTY;
    int bytes = length + OVERHEAD_BYTES;
    if (!admission.requestBytes.tryTake(bytes)) throw admission.refuse(Admission.Reason.MEMORY);
    drawnBytes = bytes;
    return PublishBody.parse(whole, length, names);
  }

  void release() {
    admission.requestBytes.giveBack(drawnBytes);
    drawnBytes = 0;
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
    String project = SoleProject.of(text, length).orElse(null);
    if (project == null || admission.publishBytes.admits(project)) return;
    admission.meters.refusals.add(project, "publish_bytes", 1, System.nanoTime());
    isShed = true;
    text = EMPTY;
  }
}
