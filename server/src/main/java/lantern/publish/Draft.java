package lantern.publish;

import java.util.OptionalLong;
import lantern.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * An event that a publisher wants stored, already validated.
 *
 * @param data JSON, or nothing at all for a {@link #reset}
 * @param key UTF-8; a second draft with the same topic and key stores nothing
 * @param seq store the event only as this number
 */
public record Draft(Topic topic, byte[] data, byte @Nullable [] key, OptionalLong seq) {
  /** The highest number that a reset may name. */
  public static final long MAX_RESET_SEQ = 1L << 48;

  /** Tells the topic's viewers to reload. {@code seq} may be any number above the topic's last. */
  public static Draft reset(Topic topic, byte @Nullable [] key, OptionalLong seq) {
    return new Draft(topic, new byte[0], key, seq);
  }

  public boolean isReset() {
    return data.length == 0;
  }
}
