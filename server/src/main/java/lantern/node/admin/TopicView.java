package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import lantern.base.topic.TopicEvent;
import lantern.edge.port.protocol.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code /v1/topic}: some of a topic's events, the oldest first.
 *
 * @param state of this process towards the topic's home, as in {@link ReplicaState.Home}
 * @param truncated the event before the first has expired, or was reset
 */
public record TopicView(
    String topic,
    String epoch,
    long head,
    String state,
    @Nullable Long lagMs,
    boolean truncated,
    List<Sample> events) {
  static final int PREVIEW_BYTES = 1000;

  /**
   * @param preview the start of its data, as text. Null unless the token may subscribe to the topic
   */
  public record Sample(long seq, @Nullable String time, int bytes, @Nullable String preview) {
    static Sample of(TopicEvent event, boolean showsData) {
      byte[] data = event.data();
      return new Sample(
          event.seq(),
          event.hasTime() ? Timestamps.format(event.timeMillis()) : null,
          data.length,
          showsData ? new String(data, 0, Math.min(data.length, PREVIEW_BYTES), UTF_8) : null);
    }
  }
}
