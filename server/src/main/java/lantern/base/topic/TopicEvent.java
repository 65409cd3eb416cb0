package lantern.base.topic;

import java.time.Instant;

/**
 * A committed event.
 *
 * @param data JSON with no whitespace between tokens; never modify it
 * @param timeMillis when its leader stored it, by that machine's wall clock. Only a read that
 *     {@linkplain Topics.Read#wantingTimes asks} is told
 */
public record TopicEvent(Topic topic, long seq, byte[] data, long timeMillis) {
  public static final int MAX_DATA_BYTES = 256 << 10;

  public static final long NO_TIME = 0;

  public TopicEvent(Topic topic, long seq, byte[] data) {
    this(topic, seq, data, NO_TIME);
  }

  /** As the API shows a time: with all three decimals always, so that times sort as text. */
  public static String formatTime(long millis) {
    String text = Instant.ofEpochMilli(millis).toString();
    return millis % 1000 == 0 ? text.replace("Z", ".000Z") : text;
  }

  public TopicEvent at(long millis) {
    return millis == timeMillis ? this : new TopicEvent(topic, seq, data, millis);
  }

  public boolean hasTime() {
    return timeMillis != NO_TIME;
  }
}
