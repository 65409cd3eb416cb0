package lantern.base.topic;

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

  public TopicEvent at(long millis) {
    return millis == timeMillis ? this : new TopicEvent(topic, seq, data, millis);
  }

  public boolean hasTime() {
    return timeMillis != NO_TIME;
  }
}
