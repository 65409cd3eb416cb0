package lantern.client;

import java.time.Duration;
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
 * @param keep if not null, watchers get the event for this long, even once it has expired
 */
public record Event(
    String topic,
    String json,
    @Nullable String key,
    @Nullable Long seq,
    @Nullable String writer,
    @Nullable Duration keep) {
  public Event {
    Objects.requireNonNull(topic, "topic");
    Objects.requireNonNull(json, "json");
  }

  public Event(String topic, String json, @Nullable String key, @Nullable Long seq) {
    this(topic, json, key, seq, null);
  }

  public Event(
      String topic,
      String json,
      @Nullable String key,
      @Nullable Long seq,
      @Nullable String writer) {
    this(topic, json, key, seq, writer, null);
  }

  public static Event of(String topic, String json) {
    return new Event(topic, json, null, null);
  }

  public Event withKey(String key) {
    return new Event(topic, json, key, seq, writer, keep);
  }

  public Event withSeq(long seq) {
    return new Event(topic, json, key, seq, writer, keep);
  }

  public Event withKeep(Duration keep) {
    return new Event(topic, json, key, seq, writer, keep);
  }

  public Event withWriter(String writer) {
    return new Event(topic, json, key, seq, writer, keep);
  }
}
