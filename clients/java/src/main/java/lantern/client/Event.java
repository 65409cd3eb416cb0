package lantern.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An event to publish.
 *
 * @param json the data, as the text of one JSON value
 * @param key makes a repeat harmless for 5 minutes, even from another process; if null, the
 *     publisher draws one
 * @param seq if not null, the event is stored only as this number, or fails with {@code wrong_seq}
 * @param writer if not null, it owns the topic from now on, and others' events are {@code
 *     forbidden}
 */
public record Event(
    String topic, String json, @Nullable String key, @Nullable Long seq, @Nullable String writer) {
  public Event {
    Objects.requireNonNull(topic, "topic");
    Objects.requireNonNull(json, "json");
  }

  public Event(String topic, String json, @Nullable String key, @Nullable Long seq) {
    this(topic, json, key, seq, null);
  }

  public static Event of(String topic, String json) {
    return new Event(topic, json, null, null);
  }

  public Event withKey(String key) {
    return new Event(topic, json, key, seq, writer);
  }

  public Event withSeq(long seq) {
    return new Event(topic, json, key, seq, writer);
  }

  public Event withWriter(String writer) {
    return new Event(topic, json, key, seq, writer);
  }
}
