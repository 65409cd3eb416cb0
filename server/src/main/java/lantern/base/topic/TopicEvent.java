package lantern.base.topic;

/** A committed event. {@code data} is JSON with no whitespace between tokens; never modify it. */
public record TopicEvent(Topic topic, long seq, byte[] data) {
  public static final int MAX_DATA_BYTES = 256 << 10;
}
