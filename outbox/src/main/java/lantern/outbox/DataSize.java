package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import lantern.base.topic.TopicEvent;
import lantern.edge.port.protocol.JsonReader;

/**
 * How large an event's data is.
 *
 * @param sent its bytes as written, which is what a proxy counts
 * @param stored the same less the spaces between a value's parts, which is what Lantern counts
 */
record DataSize(int sent, int stored, int depth) {
  static DataSize of(String json) {
    var bytes = json.getBytes(UTF_8);
    int stored = 0;
    int depth = 0;
    int deepest = 0;
    boolean isInString = false;
    boolean isEscaped = false;
    for (byte one : bytes) {
      if (one == '"' && !isEscaped) isInString = !isInString;
      isEscaped = one == '\\' && !isEscaped;
      if (isInString || one > ' ') stored++;
      if (isInString) continue;
      if (one == '[' || one == '{') deepest = Math.max(deepest, ++depth);
      else if (one == ']' || one == '}') depth--;
    }
    return new DataSize(bytes.length, stored, deepest);
  }

  /** Lantern never takes more than a second's worth of a token's limit at once. */
  boolean fits(double bytesPerSecond) {
    return stored <= Math.min(TopicEvent.MAX_DATA_BYTES, bytesPerSecond)
        && depth <= JsonReader.MAX_DEPTH;
  }

  /** Whichever way they are counted. */
  boolean isAtLeast(DataSize other) {
    return sent >= other.sent && stored >= other.stored;
  }
}
