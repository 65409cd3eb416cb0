package lantern.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Optional;
import lantern.access.Grant;
import lantern.delivery.ErrorCode;
import lantern.topic.Topic;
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
  private final Grant grant;
  private byte[] text = EMPTY;
  private int length;
  private @Nullable String project;
  private boolean isFinished;
  private boolean isShed;

  Upload(Admission admission, Grant grant) {
    this.grant = grant;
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

  /** That of the topic which the text opens with, if that is plain and the token allows it. */
  @Nullable String project() {
    if (project == null && Math.min(length, text.length) >= FIRST_TOPIC_BYTES) {
      project =
          SoleProject.firstTopic(text, FIRST_TOPIC_BYTES)
              .filter(grant::mayPublish)
              .map(Topic::project)
              .orElse(null);
    }
    return project;
  }

  /** Call it once the text is whole. A drain then waits until it is released. */
  void finish() {
    isFinished = true;
    admission.publishes.incrementAndGet();
  }

  /**
   * If the text should wait unparsed, returns what ends the wait. It may then turn out to be shed.
   */
  Optional<Runnable> postpone() {
    if (length < OPENING_BYTES || !(project() instanceof String own) || isShed)
      return Optional.empty();
    if (!admission.publishBytes.tryPostpone(own, length)) return Optional.empty();
    return Optional.of(
        () -> {
          admission.publishBytes.resume(own, length);
          shedIfFlood();
        });
  }

  /** The drafts take the text's place in memory. */
  PublishBody parse(TopicNames names) throws Refusal {
    byte[] whole = text;
    text = EMPTY;
    return PublishBody.parse(whole, length, names);
  }

  void release() {
    if (isFinished) admission.publishes.decrementAndGet();
    isFinished = false;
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
    String sole = SoleProject.of(text, Math.min(length, OPENING_BYTES)).orElse(null);
    if (sole == null || admission.publishBytes.admits(sole)) return;
    admission.meters.refusals.add(sole, "publish_bytes", 1, System.nanoTime());
    isShed = true;
    text = EMPTY;
  }
}
