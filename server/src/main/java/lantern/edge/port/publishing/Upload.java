package lantern.edge.port.publishing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import lantern.base.access.Grant;
import lantern.base.cluster.Region;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.protocol.FeedBody;
import lantern.edge.port.protocol.Opening;
import lantern.edge.port.protocol.PublishBody;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.RevokeBody;
import lantern.edge.port.protocol.TopicNames;
import org.jspecify.annotations.Nullable;

/**
 * A publish's body. While it arrives it is {@link lantern.edge.port.limits.HeldInput}; once whole,
 * the door counts it.
 */
public final class Upload {
  /** A longer request is judged by this much of it. */
  private static final int OPENING_BYTES = 16 << 10;

  /** Enough for the first topic, if it comes before its data. */
  private static final int FIRST_TOPIC_BYTES = 320;

  private static final byte[] EMPTY = {};

  private final ClientAdmission admission;
  private final int declaredBytes;
  private Grant grant;
  private byte[] text = EMPTY;
  private int length;
  private @Nullable String project;
  private @Nullable Opening opening;
  private boolean isFinished;
  private boolean isTurnedAway;

  /**
   * @param declaredBytes its {@code Content-Length}, or 0
   */
  public Upload(ClientAdmission admission, Grant grant, int declaredBytes) {
    this.declaredBytes = declaredBytes;
    this.grant = grant;
    this.admission = admission;
  }

  public static void checkLength(long bytes) throws Refusal {
    if (bytes > PublishBody.MAX_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a request is at most 4 MiB; split it");
    }
  }

  /**
   * @param turnsAway is asked once, when the opening is here. If so, the rest is thrown away
   */
  public void append(ByteBuf part, boolean isLast, Predicate<Upload> turnsAway) throws Refusal {
    checkLength((long) length + part.readableBytes());
    if (length < OPENING_BYTES) {
      keep(part, Math.min(part.readableBytes(), OPENING_BYTES - length));
      isTurnedAway = (isLast || length == OPENING_BYTES) && turnsAway.test(this);
      if (isTurnedAway) text = EMPTY;
    }
    if (isTurnedAway) length += part.readableBytes();
    else keep(part, part.readableBytes());
  }

  boolean isTurnedAway() {
    return isTurnedAway;
  }

  /** Of the whole text, as far as that is known. */
  int length() {
    return Math.max(length, declaredBytes);
  }

  public int heldBytes() {
    return text.length + grant.extraBytes();
  }

  Grant grant() {
    return grant;
  }

  /** Null if it is not plain, or names a topic that is not the token's or has no home. */
  @Nullable Opening opening(List<Region> homes) {
    if (opening == null) {
      String start = textUpTo(OPENING_BYTES);
      if (Opening.firstTopic(start).filter(grant::mayPublish).isPresent()) {
        opening = Opening.of(start, homes);
      }
    }
    return opening;
  }

  /** That of the topic which the text opens with, if that is plain and the token allows it. */
  public @Nullable String project() {
    if (project == null && Math.min(length, text.length) >= FIRST_TOPIC_BYTES) {
      project =
          Opening.firstTopic(textUpTo(FIRST_TOPIC_BYTES))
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

  /** The drafts take the place in memory of the text and the grant. */
  PublishBody parse(TopicNames names) throws Refusal {
    byte[] whole = text;
    discard();
    return PublishBody.parse(whole, length, names);
  }

  Revocation parseRevocation(long nowMillis) throws Refusal {
    byte[] whole = text;
    discard();
    return RevokeBody.parse(whole, length, nowMillis);
  }

  FeedBody parseSwitch() throws Refusal {
    byte[] whole = text;
    discard();
    return FeedBody.parse(whole, length);
  }

  void discard() {
    text = EMPTY;
    grant = Grant.NOTHING;
  }

  public void release() {
    if (isFinished) admission.publishes.decrementAndGet();
    isFinished = false;
    discard();
  }

  private String textUpTo(int bytes) {
    return new String(text, 0, Math.min(Math.min(length, text.length), bytes), ISO_8859_1);
  }

  private void keep(ByteBuf part, int bytes) {
    int needed = length + bytes;
    if (needed > text.length) {
      text = Arrays.copyOf(text, Math.clamp(2L * text.length, needed, PublishBody.MAX_BYTES));
    }
    part.readBytes(text, length, bytes);
    length = needed;
  }
}
