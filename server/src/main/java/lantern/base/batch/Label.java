package lantern.base.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/**
 * What puts an event in feeds. It stands just before the event's blob, so a part's group is the
 * same bytes as the topic's, with the label in front.
 *
 * <pre>
 * label = 2 count:1 (partDigest:16 partSeq){count} length:1 path:length topicSeq millis
 * </pre>
 *
 * No blob starts with 2, which would mean empty and compressed. So slices and pages carry a label
 * as they carry a blob.
 *
 * @param path the topic's name, without its home
 */
public record Label(String path, long seq, long timeMillis) {
  private static final byte MARK = 2;

  /** An event is in its project's feed and its home's. */
  private static final int MAX_PLACES = 2;

  private static final int MAX_NUMBER_BYTES = 9;

  /** An event's number in one part. */
  record Place(TopicDigest part, long seq) {}

  public static int maxBytes(Topic topic) {
    int pathBytes = Math.min(Topic.MAX_BYTES, 3 * topic.name().length());
    return 3 + MAX_PLACES * (2 * Long.BYTES + MAX_NUMBER_BYTES) + pathBytes + 2 * MAX_NUMBER_BYTES;
  }

  static void put(ByteBuffer out, Numbered event, long timeMillis) {
    out.put(MARK).put((byte) event.places().size());
    for (var place : event.places()) {
      out.putLong(place.part().digestHigh()).putLong(place.part().digestLow());
      Batch.putNumber(out, place.seq());
    }
    var topic = event.topic();
    byte[] path = topic.name().substring(topic.home().name().length()).getBytes(UTF_8);
    out.put((byte) path.length).put(path);
    Batch.putNumber(out, event.seq());
    Batch.putNumber(out, timeMillis);
  }

  static boolean isAt(byte[] bytes, int offset) {
    return offset < bytes.length && bytes[offset] == MARK;
  }

  /** Steps over a label, if one is next. */
  static List<Place> takePlaces(ByteBuffer in) {
    if (!isNext(in)) return List.of();
    var places = placesIn(in);
    int pathBytes = Byte.toUnsignedInt(in.get());
    in.position(in.position() + pathBytes);
    Batch.number(in);
    Batch.number(in);
    return places;
  }

  /** Null if a blob is next. */
  static @Nullable Label take(ByteBuffer in) {
    if (!isNext(in)) return null;
    placesIn(in);
    byte[] path = new byte[Byte.toUnsignedInt(in.get())];
    in.get(path);
    return new Label(new String(path, UTF_8), Batch.number(in), Batch.number(in));
  }

  /** The data of the part's event. Empty data is the topic's reset. */
  byte[] wrap(Topic part, byte[] data) {
    // A name has no control character, so only these need an escape.
    String topic = (part.home().name() + path).replace("\\", "\\\\").replace("\"", "\\\"");
    String opening =
        "{\"topic\":\""
            + topic
            + "\",\"seq\":"
            + seq
            + ",\"time\":\""
            + TopicEvent.formatTime(timeMillis)
            + (data.length == 0 ? "\",\"reset\":true" : "\",\"data\":");
    byte[] start = opening.getBytes(UTF_8);
    var out = ByteBuffer.allocate(start.length + data.length + 1);
    return out.put(start).put(data).put((byte) '}').array();
  }

  private static boolean isNext(ByteBuffer in) {
    return in.hasRemaining() && in.get(in.position()) == MARK;
  }

  private static List<Place> placesIn(ByteBuffer in) {
    in.get();
    int count = in.get();
    Batch.require(count > 0 && count <= MAX_PLACES);
    var places = new ArrayList<Place>(count);
    while (places.size() < count)
      places.add(new Place(new TopicDigest(in.getLong(), in.getLong()), Batch.number(in)));
    return places;
  }
}
