package lantern.client;

import java.time.Duration;

/**
 * Events were missed for good, so reload the topic's state. Later events follow as usual.
 *
 * @param reason {@code expired}, {@code unknown_cursor} or {@code requested}
 * @param reloadAfter if the topic has many viewers, how long to wait, to spare your database
 */
public record TopicReset(
    String topic, long seq, String cursor, String reason, Duration reloadAfter) {
  SubscribeException unhandled() {
    var advice = "); reload your state in onReset, or subscribe from " + cursor;
    return new SubscribeException("reset", topic + ": events were missed (" + reason + advice);
  }
}
