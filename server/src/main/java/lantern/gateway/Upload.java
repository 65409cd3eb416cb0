package lantern.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Optional;
import lantern.delivery.ErrorCode;

/** A publish's body. While it arrives it is {@link HeldInput}; once whole, it draws on a quota. */
final class Upload {
  /** What a request holds besides its text, so that tiny ones are bounded too. */
  private static final int OVERHEAD_BYTES = 512;

  private static final byte[] EMPTY = {};

  private final Admission admission;
  private byte[] text = EMPTY;
  private int length;
  private long drawnBytes;

  Upload(Admission admission) {
    this.admission = admission;
  }

  static void checkLength(long bytes) throws Refusal {
    if (bytes > PublishBody.MAX_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a request is at most 4 MiB; split it");
    }
  }

  void append(ByteBuf part) throws Refusal {
    int needed = length + part.readableBytes();
    checkLength(needed);
    if (needed > text.length) {
      text = Arrays.copyOf(text, Math.clamp(2L * text.length, needed, PublishBody.MAX_BYTES));
    }
    part.readBytes(text, length, needed - length);
    length = needed;
  }

  int heldBytes() {
    return text.length;
  }

  Optional<String> soleProject() {
    return SoleProject.of(text, length);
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
}
